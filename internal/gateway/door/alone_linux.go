package door

import (
	"net/netip"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// IsAlone reports whether the program that listens at an address on this machine is known to have no peer by TCP.
// A peer has connected to that port, or is another machine that the program has called. If the node may not look into
// the process, every connection of its user's counts.
func IsAlone(at netip.AddrPort) bool {
	before := shortages.Load()
	all, known := listeners()
	own := slices.IndexFunc(all, func(l Socket) bool {
		return l.At == at || (l.At.Port() == at.Port() && l.At.Addr().IsUnspecified())
	})
	if !known || own < 0 || !isOwn(at.Addr()) {
		return false
	}
	var files []map[uint32]string
	for _, folder := range ownersOf(all[own]) {
		files = append(files, socketsIn(folder))
	}
	isPeer := func(s Socket) bool {
		if s.At.Port() == at.Port() {
			return true
		}
		hasIt := func(open map[uint32]string) bool { return open[s.Inode] != "" }
		isIts := s.User == all[own].User && (len(files) == 0 || slices.ContainsFunc(files, hasIt))
		isServed := slices.ContainsFunc(all, func(l Socket) bool { return l.At.Port() == s.At.Port() })
		return isIts && !isServed && !isOwn(s.other)
	}
	for _, family := range []byte{unix.AF_INET6, unix.AF_INET} {
		open, err := diagnose(diagRequest(family, 1<<unix.BPF_TCP_ESTABLISHED|1<<unix.BPF_TCP_SYN_SENT), netlink.Dump)
		if (err != nil && family == unix.AF_INET) || slices.ContainsFunc(open, isPeer) {
			return false
		}
	}
	return shortages.Load() == before
}
