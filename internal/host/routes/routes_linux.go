package routes

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"syscall"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const readsRoutes = true

// A struct rtmsg and a struct fib_rule_hdr have these fields at the same offsets. The last is a rule's action.
const lengthField, sourceLengthField, typeField = 1, 2, 7

// siteBits is the shortest prefix that an IPv6 router advertises as that of its own site.
const siteBits = 48

// A message is a route, a rule or a link, as rtnetlink(7) describes them.
type message struct {
	header     []byte
	attributes map[uint16][]byte
}

func parse(data []byte, headerSize int) message {
	headerSize = min(headerSize, len(data))
	m := message{append(slices.Clone(data[:headerSize]), make([]byte, unix.SizeofIfInfomsg)...), map[uint16][]byte{}}
	decoder, err := netlink.NewAttributeDecoder(data[headerSize:])
	for err == nil && decoder.Next() {
		m.attributes[decoder.Type()] = decoder.Bytes()
	}
	return m
}

func (m message) has(kinds ...uint16) bool {
	return slices.ContainsFunc(kinds, func(kind uint16) bool { return m.attributes[kind] != nil })
}

func (m message) number(kind uint16) int {
	if b := m.attributes[kind]; len(b) == 4 {
		return int(binary.NativeEndian.Uint32(b))
	}
	return 0
}

func (m message) text(kind uint16) string { return unix.ByteSliceToString(m.attributes[kind]) }

func (m message) address(kind uint16) netip.Addr {
	ip, _ := netip.AddrFromSlice(m.attributes[kind])
	return ip
}

// destination returns that of a route or a rule.
func (m message) destination() netip.Prefix {
	anywhere := netip.IPv4Unspecified()
	if m.header[0] == unix.AF_INET6 {
		anywhere = netip.IPv6Unspecified()
	}
	return netip.PrefixFrom(cmp.Or(m.address(unix.RTA_DST), anywhere), int(m.header[lengthField]))
}

func dump(conn *netlink.Conn, kind netlink.HeaderType, headerSize int) (all []message, err error) {
	header := netlink.Header{Type: kind, Flags: netlink.Request | netlink.Dump}
	replies, err := conn.Execute(netlink.Message{Header: header, Data: make([]byte, headerSize)})
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil, nil // A kernel may be built without rules.
	}
	for _, reply := range replies {
		m := parse(reply.Data, headerSize)
		if kind == unix.RTM_GETLINK || m.header[0] == unix.AF_INET || m.header[0] == unix.AF_INET6 {
			all = append(all, m)
		}
	}
	return all, err
}

func (t *Table) readRouting() error {
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	links, linksErr := dump(conn, unix.RTM_GETLINK, unix.SizeofIfInfomsg)
	routes, routesErr := dump(conn, unix.RTM_GETROUTE, unix.SizeofRtMsg)
	rules, rulesErr := dump(conn, unix.RTM_GETRULE, unix.SizeofRtMsg)
	for _, m := range links {
		// A TAP device looks like Ethernet, and may have any name.
		kind := parse(m.attributes[unix.IFLA_LINKINFO], 0).text(unix.IFLA_INFO_KIND)
		at := slices.IndexFunc(t.Links, func(l Link) bool { return l.Name == m.text(unix.IFLA_IFNAME) })
		if at >= 0 && (kind == "tun" || kind == "gretap") {
			t.Links[at].IsTunnel = true
		}
	}
	leadsOut := map[int]bool{}
	for _, route := range routes {
		if route.header[typeField] == unix.RTN_UNICAST && isPublic(route) {
			leadsOut[route.number(unix.RTA_TABLE)] = true
			t.addRoute(route)
		} else if route.header[typeField] == unix.RTN_THROW && isPublic(route) {
			t.leftOut = appendNew(t.leftOut, route.destination())
		}
	}
	for _, rule := range rules {
		t.addRule(rule, leadsOut[rule.number(unix.FRA_TABLE)])
	}
	return errors.Join(linksErr, routesErr, rulesErr)
}

// notPublic has the ranges that a mesh or an office's VPN routes without leading to the internet.
var notPublic = []netip.Prefix{
	netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("169.254.0.0/16"),
	netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
	netip.MustParsePrefix("fc00::/6"),
}

// isPublic reports whether a route is to any address on the internet.
func isPublic(route message) bool {
	return !slices.ContainsFunc(notPublic, func(p netip.Prefix) bool {
		return p.Contains(route.address(unix.RTA_DST)) && int(route.header[lengthField]) >= p.Bits()
	})
}

// addRoute notes the tunnels by which a route to the internet leads, with any of its next hops, and what it
// keeps out of them.
func (t *Table) addRoute(route message) {
	var indexes []int
	if route.has(unix.RTA_OIF) {
		indexes = append(indexes, route.number(unix.RTA_OIF))
	}
	for hops := route.attributes[unix.RTA_MULTIPATH]; len(hops) >= unix.SizeofRtNexthop; {
		indexes = append(indexes, int(binary.NativeEndian.Uint32(hops[4:])))
		hops = hops[min(max(int(binary.NativeEndian.Uint16(hops)), unix.SizeofRtNexthop), len(hops)):]
	}
	to, isTunnel := route.destination(), func(index int) bool { return t.At(index).IsTunnel }
	for _, index := range indexes {
		c := Carrier{t.At(index).Name, index}
		switch source := route.address(unix.RTA_PREFSRC); {
		case t.At(index).IsTunnel:
		case t.isVirtual(source, t.At(index)):
			c.Name, t.virtual = fmt.Sprint(virtualPrefix, source), appendNew(t.virtual, source)
		default:
			// A VPN overrides the default route, and the machine's own site is not the internet.
			isOwnSite := t.At(index).Has(to.Contains) && (!route.has(unix.RTA_GATEWAY) || to.Bits() >= siteBits)
			if (!isOwnSite && to.Bits() > 0) || slices.ContainsFunc(indexes, isTunnel) {
				t.leftOut = appendNew(t.leftOut, to)
			}
			continue
		}
		t.Tunnels, t.Carriers = appendNew(t.Tunnels, c.Name), appendNew(t.Carriers, c)
	}
}

// isVirtual reports whether the address that a route is told to send from is one of IPsec's: a private one in no
// subnet, which has been added beside the link's own. A cloud server's own may be such a one, but then it comes first.
func (t *Table) isVirtual(source netip.Addr, l Link) bool {
	lone := netip.PrefixFrom(source, source.BitLen())
	if !source.IsPrivate() || !slices.Contains(t.Having(source).Prefixes, lone) {
		return false
	}
	at := slices.Index(l.Prefixes, lone)
	for i, p := range l.Prefixes {
		isOwn := p.Addr().IsGlobalUnicast() && p.Addr().Is4() == source.Is4()
		comesFirst := at < 0 || i < at
		if isOwn && (comesFirst || !p.IsSingleIP()) {
			return true
		}
	}
	return false
}

// addRule notes a routing rule. leadsOut says that its table has a route to the internet.
func (t *Table) addRule(rule message, leadsOut bool) {
	isSelective := rule.has(unix.FRA_FWMARK, unix.FRA_IP_PROTO, unix.FRA_SPORT_RANGE, unix.FRA_DPORT_RANGE)
	table := rule.number(unix.FRA_TABLE)
	isOrdinary := table >= unix.RT_TABLE_DEFAULT && table <= unix.RT_TABLE_LOCAL
	isForAll := !isSelective && !rule.has(unix.FRA_SRC, unix.FRA_DST, unix.FRA_UID_RANGE)
	onlyForwards := rule.has(unix.FRA_IIFNAME) && rule.text(unix.FRA_IIFNAME) != "lo"
	if onlyForwards || (isOrdinary && isForAll) {
		return
	}
	t.HasPolicy, t.IsSelective = true, t.IsSelective || isSelective
	if rule.has(unix.FRA_DST) && isPublic(rule) {
		t.leftOut = appendNew(t.leftOut, rule.destination())
	}
	if leadsOut && !isOrdinary {
		whole := crc32.ChecksumIEEE(fmt.Append(nil, rule)) // Maps are printed in order.
		t.Carriers = appendNew(t.Carriers, Carrier{Name: fmt.Sprintf("rule %08x for table %d", whole, table)})
	}
}

func (t *Table) lookUp(s Sender, to []netip.Addr) (hops []hop, _ error) {
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	for _, ip := range to {
		header, attributes := make([]byte, unix.SizeofRtMsg), netlink.NewAttributeEncoder()
		header[0], header[lengthField] = unix.AF_INET, byte(ip.BitLen())
		if s.Is6 {
			header[0] = unix.AF_INET6
		}
		attributes.Bytes(unix.RTA_DST, ip.AsSlice())
		attributes.Uint32(unix.RTA_UID, s.User)
		if s.From.BitLen() == ip.BitLen() && !s.From.IsUnspecified() {
			header[sourceLengthField] = byte(ip.BitLen())
			attributes.Bytes(unix.RTA_SRC, s.From.AsSlice())
		}
		encoded, _ := attributes.Encode() // These are far too small to fail.
		request := netlink.Header{Type: unix.RTM_GETROUTE, Flags: netlink.Request}
		replies, err := conn.Execute(netlink.Message{Header: request, Data: append(header, encoded...)})
		if errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.ENOBUFS) {
			return nil, err
		}
		for _, reply := range replies { // Any other error says that there is no route.
			m := parse(reply.Data, unix.SizeofRtMsg)
			link := t.At(m.number(unix.RTA_OIF))
			hops = append(hops, hop{link, ip, m.address(unix.RTA_GATEWAY), m.address(unix.RTA_PREFSRC)})
		}
	}
	return hops, nil
}

// A subscription gets a message from the kernel for each change of a link, an address, a route or a rule.
type subscription struct {
	conn *netlink.Conn
	raw  syscall.RawConn
}

func subscribe() (*subscription, error) {
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE |
		unix.RTMGRP_IPV6_IFADDR | unix.RTMGRP_IPV6_ROUTE | 1<<(unix.RTNLGRP_IPV6_RULE-1)
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{Groups: groups})
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &subscription{conn, raw}, nil
}

// drain discards the messages that are waiting, and reports whether there were any, or some have been lost.
func (s *subscription) drain() (changed bool) {
	err := s.raw.Control(func(fd uintptr) {
		for {
			_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_DONTWAIT)
			changed = changed || !errors.Is(err, unix.EAGAIN)
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
		}
	})
	return changed || err != nil
}

// await returns once a message is waiting, and fails once s is closed.
func (s *subscription) await() error {
	return s.raw.Read(func(fd uintptr) bool {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready != 0
	})
}

func (s *subscription) close() { s.conn.Close() }
