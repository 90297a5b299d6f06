package membership

import "github.com/lanternway/lanternway/internal/wire"

// HasContact reports whether Contact would succeed. It is quick enough to be asked of every member in turn.
func (m *Members) HasContact(e Entry) bool {
	const noPort = "\x00\x00"
	if m.families.Usable[wire.IPv4] && e.body[ipv6At-len(noPort):ipv6At] != noPort {
		return true
	}
	_, ok := m.Contact(e)
	return ok
}
