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
		case f.public.Port() == 0, f.ports.forwarded != 0:
			ways[v] = wire.ChangesPorts
		case len(m.local.all) == 0, slices.ContainsFunc(m.local.all, isKept): // Without our own port, a steady one must do.
			ways[v] = wire.KeepsPorts
		default:
			ways[v] = wire.ChangesPorts
		}
	}
	return ways
}
