package egress

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// A struct fib_rule_hdr is as long as a struct rtmsg, and has these fields at these offsets (linux/fib_rules.h).
const ruleTable, ruleAction, ruleFlags = 4, 7, 8

// unseenSelectors are the parts of a routing rule that match what a program's sockets do not show.
var unseenSelectors = []uint16{unix.FRA_FWMARK, unix.FRA_IP_PROTO, unix.FRA_SPORT_RANGE, unix.FRA_DPORT_RANGE}

func (h *hostSystem) route(all links, p packet) (found route) {
	to, from := p.to, p.from
	header, attributes := make([]byte, unix.SizeofRtMsg), netlink.NewAttributeEncoder()
	header[0], header[1] = unix.AF_INET, byte(to.BitLen())
	if to.Is6() {
		header[0] = unix.AF_INET6
	}
	attributes.Bytes(unix.RTA_DST, to.AsSlice())
	attributes.Uint32(unix.RTA_UID, p.user)
	attributes.Uint32(unix.RTA_MARK, p.mark)
	if from.BitLen() == to.BitLen() && !from.IsUnspecified() {
		header[2] = byte(from.BitLen())
		attributes.Bytes(unix.RTA_SRC, from.AsSlice())
	}
	encoded, _ := attributes.Encode() // These are far too small to fail.
	replies := h.ask(unix.RTM_GETROUTE, 0, append(header, encoded...))
	if len(replies) == 0 || len(replies[0].Data) < unix.SizeofRtMsg {
		return route{}
	}
	reply, err := netlink.NewAttributeDecoder(replies[0].Data[unix.SizeofRtMsg:])
	var source netip.Addr
	for err == nil && reply.Next() {
		switch reply.Type() {
		case unix.RTA_OIF:
			found.link = all.at(int(reply.Uint32()))
		case unix.RTA_GATEWAY:
			found.gateway, _ = netip.AddrFromSlice(reply.Bytes())
		case unix.RTA_PREFSRC:
			source, _ = netip.AddrFromSlice(reply.Bytes())
		}
	}
	found.isVirtual = all.isVirtual(source, found.link)
	return found
}

// gateways returns the indexes of the links that have a route by a gateway, other than to a private subnet.
func (h *hostSystem) gateways() (indexes []int) {
	for _, reply := range h.ask(unix.RTM_GETROUTE, netlink.Dump, make([]byte, unix.SizeofRtMsg)) {
		index, hasGateway, isLocal := 0, false, false
		attributes, err := netlink.NewAttributeDecoder(reply.Data[min(len(reply.Data), unix.SizeofRtMsg):])
		for err == nil && attributes.Next() {
			hasGateway = hasGateway || attributes.Type() == unix.RTA_GATEWAY
			switch attributes.Type() {
			case unix.RTA_OIF:
				index = int(attributes.Uint32())
			case unix.RTA_DST:
				to, _ := netip.AddrFromSlice(attributes.Bytes())
				isLocal = to.IsPrivate() && int(reply.Data[1]) < to.BitLen()
			}
		}
		if hasGateway && !isLocal && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (h *hostSystem) rules() (found rules) {
	for _, rule := range h.ask(unix.RTM_GETRULE, netlink.Dump, make([]byte, unix.SizeofRtMsg)) {
		selectors := selectorsOf(rule.Data)
		found.selective = found.selective || (len(selectors) > 0 && diverts(rule.Data))
		if !slices.Contains(selectors, unix.FRA_FWMARK) {
			found.byPort = found.byPort || len(selectors) > 0
		} else if m := markMatchOf(rule.Data); !slices.Contains(found.marks, m) {
			found.marks = append(found.marks, m)
		}
	}
	if len(found.marks) > 0 {
		found.ownMark = h.ownMark()
	}
	return found
}

// selectorsOf returns those of the unseenSelectors that a rule has, unless it is for what the machine forwards.
func selectorsOf(rule []byte) (selectors []uint16) {
	if len(rule) < unix.SizeofRtMsg {
		return nil
	}
	attributes, err := netlink.NewAttributeDecoder(rule[unix.SizeofRtMsg:])
	for err == nil && attributes.Next() {
		if attributes.Type() == unix.FRA_IIFNAME && attributes.String() != "lo" {
			return nil
		}
		if slices.Contains(unseenSelectors, attributes.Type()) {
			selectors = append(selectors, attributes.Type())
		}
	}
	return selectors
}

// diverts reports whether a rule sends the packets that it picks out to a table of their own. That is how a VPN takes
// some programs. One that takes all inverts its rule, or sends its own packets to the main table.
func diverts(rule []byte) bool {
	if binary.NativeEndian.Uint32(rule[ruleFlags:])&unix.FIB_RULE_INVERT != 0 {
		return false
	}
	ordinary := []byte{unix.RT_TABLE_MAIN, unix.RT_TABLE_DEFAULT, unix.RT_TABLE_LOCAL}
	return rule[ruleAction] == unix.FR_ACT_GOTO ||
		(rule[ruleAction] == unix.FR_ACT_TO_TBL && !slices.Contains(ordinary, rule[ruleTable]))
}

// ask returns the kernel's answer about its routes. It refuses a single route to say that there is none.
func (h *hostSystem) ask(kind netlink.HeaderType, flags netlink.HeaderFlags, request []byte) []netlink.Message {
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, nil)
	if h.failed(err) {
		return nil
	}
	defer conn.Close()
	header := netlink.Header{Type: kind, Flags: netlink.Request | flags}
	replies, err := conn.Execute(netlink.Message{Header: header, Data: request})
	hasNoRules := errors.Is(err, unix.EOPNOTSUPP) // A kernel may be built without them.
	if door.IsShortage(err) || (flags == netlink.Dump && !hasNoRules) {
		h.failed(err)
	}
	return replies
}
