package rpc

import "net/netip"

// Many routers do not pass on what their own LAN sends to their public address. A member in the same home is then
// reached only at its address on the LAN. Anyone there can claim to be that member, so the listed address is never left
// out.

// maxDetours is more members than share a home.
const maxDetours = 64

// Detour has requests to a listed address go to one on the LAN as well, until something comes from the listed one.
func (ep *Endpoint) Detour(listed, nearby netip.AddrPort) { ep.detours.Put(listed, nearby) }

// Detoured reports whether that is so for an address.
func (ep *Endpoint) Detoured(listed netip.AddrPort) bool {
	_, ok := ep.detours.Get(listed)
	return ok
}
