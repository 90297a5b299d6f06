package driver

import (
	"net/netip"
	"slices"
)

// maxFormer is how many of the addresses that the machine and its router have had are remembered.
const maxFormer = 64

// HasLeft reports whether ip has been the machine's or its router's since the start, and no longer is. The core may
// still take it for its own, since only other peers can tell it of a new one.
func (d *Driver) HasLeft(ip netip.Addr) bool {
	machine := d.socket.Local()
	d.mu.Lock()
	defer d.mu.Unlock()
	is := func(a netip.AddrPort) bool { return a.Addr() == ip }
	return slices.ContainsFunc(slices.Concat(d.former, d.machine), is) && !slices.ContainsFunc(d.local(machine), is)
}

// noteFormer takes addresses that are being replaced. The caller holds the lock.
func (d *Driver) noteFormer(addrs ...netip.AddrPort) {
	d.former = slices.DeleteFunc(d.former, func(a netip.AddrPort) bool { return slices.Contains(addrs, a) })
	d.former = append(d.former, addrs...)
	d.former = d.former[max(len(d.former)-maxFormer, 0):]
}
