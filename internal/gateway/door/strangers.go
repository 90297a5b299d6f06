package door

import (
	"net"
	"net/netip"
	"sync"
)

// HostOf returns what one party is taken to have: an IPv4 address, or a /64 of IPv6.
func HostOf(ip netip.Addr) netip.Prefix {
	ip = ip.Unmap().WithZone("")
	return netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked()
}

// siteOf returns the /48 of an IPv6 address, or zero. A home has hundreds of /64s, and a /48 can be had for nothing.
func siteOf(host netip.Prefix) netip.Prefix {
	if host.Addr().Is4() {
		return netip.Prefix{}
	}
	return netip.PrefixFrom(host.Addr(), 48).Masked()
}

// ForStrangers returns a listener for a port that is open to everyone. All such listeners together take at most an
// eighth of the process's file descriptors, and a host that is not isTrusted has at most perHost of those.
// It closes any others at once. The more are open, the fewer a host or an IPv6 site may have, so a few cannot take
// them all. When all are taken, a host that has none gets one from a host that has several.
func ForStrangers(l net.Listener, perHost int, isTrusted func(netip.Addr) bool) net.Listener {
	return &strangers{l, perHost, min(maxConnections, descriptorLimit()/8), isTrusted}
}

type strangers struct {
	net.Listener
	perHost, room int
	isTrusted     func(netip.Addr) bool
}

// visits has the connections of all listeners for strangers.
var visits = struct {
	sync.Mutex
	open map[*visit]struct{}
	// byBlock counts those of each host and of each site.
	byBlock map[netip.Prefix]int
}{open: map[*visit]struct{}{}, byBlock: map[netip.Prefix]int{}}

// evictionSample is how many connections are looked at for one to close.
const evictionSample = 16

func (s *strangers) Accept() (net.Conn, error) {
	for {
		conn, err := s.Listener.Accept()
		if err != nil {
			return nil, err
		}
		from := parse(conn.RemoteAddr().String()).Addr()
		v := &visit{Conn: conn, host: HostOf(from), isTrusted: s.isTrusted(from)}
		isIn, evicted := s.admit(v)
		if evicted != nil {
			evicted.Close()
		}
		if isIn {
			return v, nil
		}
		conn.Close()
	}
}

// admit reports whether v may stay, and which connection must be closed for it.
func (s *strangers) admit(v *visit) (isIn bool, evicted *visit) {
	visits.Lock()
	defer visits.Unlock()
	free := max(s.room-len(visits.open), 0)
	isGreedy := visits.byBlock[v.host] >= min(s.perHost, 1+free/8) || visits.byBlock[siteOf(v.host)] > free/4
	if isGreedy && !v.isTrusted {
		return false, nil
	}
	if free == 0 {
		evicted = spareVisit()
		if evicted == nil {
			return false, nil
		}
	}
	visits.open[v] = struct{}{}
	v.count(1)
	return true, evicted
}

// spareVisit returns a connection of the host that has most, among a few at random, unless none has several.
func spareVisit() (spare *visit) {
	most, seen := 1, 0
	for v := range visits.open {
		if has := max(visits.byBlock[v.host], visits.byBlock[siteOf(v.host)]); has > most && !v.isTrusted {
			spare, most = v, has
		}
		seen++
		if seen == evictionSample {
			break
		}
	}
	return spare
}

type visit struct {
	net.Conn
	host      netip.Prefix
	isTrusted bool
}

func (v *visit) count(change int) {
	for _, block := range [...]netip.Prefix{v.host, siteOf(v.host)} {
		visits.byBlock[block] += change
		if visits.byBlock[block] == 0 || !block.IsValid() {
			delete(visits.byBlock, block)
		}
	}
}

func (v *visit) Close() error {
	visits.Lock()
	if _, isOpen := visits.open[v]; isOpen {
		delete(visits.open, v)
		v.count(-1)
	}
	visits.Unlock()
	return v.Conn.Close()
}
