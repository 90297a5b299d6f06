package nat

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/wire"
)

// Ways returns what the peer has found out about its router.
func (m *Monitor) Ways() (ways wire.Ways) {
	for v := range m.families {
		f := &m.families[v]
		isKept := func(own netip.AddrPort) bool { return own.Port() == f.public.Port() }
		switch {
		case !f.public.IsValid():
		case f.open:
			ways[v] = wire.OpenWay
		case slices.ContainsFunc(m.local.all, isKept):
			ways[v] = wire.KeepsPorts
		case len(m.local.all) > 0:
			ways[v] = wire.ChangesPorts
		}
	}
	return ways
}
