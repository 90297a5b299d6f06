package intro

import "github.com/lanternway/lanternway/internal/wire"

// A Reach says how one peer gets through to another. They are in order, the best first.
type Reach uint8

// The reaches. From TheirRouterChanges on there is no way.
const (
	// Direct means that strangers reach the other peer.
	Direct Reach = iota
	// TheyDial means that strangers reach only this one, so the other has to be told to dial.
	TheyDial
	// BothDial means that both routers keep ports, and open for each other when both dial.
	BothDial
	Unknown
	// SameRouter means that both have one public address. It depends on the router whether that leads back in.
	SameRouter
	TheirRouterChanges
	OurRouterChanges
	BothRoutersChange
	NoCommonVersion
)

// Hopeless reports whether there is no way.
func (r Reach) Hopeless() bool { return r >= TheirRouterChanges }

// Judge returns the best reach between the signers of two heartbeats, and the IP version that has it.
func Judge(ours, theirs wire.Heartbeat) (best Reach, in wire.IP) {
	v4, v6 := judgeIn(wire.IPv4, ours, theirs), judgeIn(wire.IPv6, ours, theirs)
	if v6 < v4 {
		return v6, wire.IPv6
	}
	return v4, wire.IPv4
}

func judgeIn(v wire.IP, ours, theirs wire.Heartbeat) Reach {
	our, their := ours.Ways[v], theirs.Ways[v]
	switch {
	case lacks(ours, v), lacks(theirs, v):
		return NoCommonVersion
	case their == wire.OpenWay:
		return Direct
	case our == wire.UnknownWay, their == wire.UnknownWay:
		return Unknown
	case ours.IPs[v].Addr() == theirs.IPs[v].Addr():
		return SameRouter
	case our == wire.OpenWay:
		return TheyDial
	case our == wire.KeepsPorts && their == wire.KeepsPorts:
		return BothDial
	case our == wire.KeepsPorts:
		return TheirRouterChanges
	case their == wire.KeepsPorts:
		return OurRouterChanges
	}
	return BothRoutersChange
}

// lacks reports whether a peer has only the other version. One that has neither has just started.
func lacks(beat wire.Heartbeat, v wire.IP) bool {
	return !beat.IPs[v].IsValid() && beat.IPs[v.Other()].IsValid()
}
