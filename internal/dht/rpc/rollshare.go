package rpc

import "time"

// A busy peer would call the roll without a pause, and that alone can fill its cap and those of the members who answer.
// So while over half of the cap is in use, those pings have a share of it. More callers then wait for each round.
const rollShare = 12

// SentForRoll books so many bytes of a roll call's pings.
func (ep *Endpoint) SentForRoll(bytes int) {
	if u := ep.uplink; u != nil {
		u.roll.Spend(ep.env.Now(), u.time(bytes)*rollShare)
	}
}

// RollWait returns how long it is until another round of a roll call may begin. That is never more than a ReplyWait.
func (ep *Endpoint) RollWait() time.Duration {
	u, now := ep.uplink, ep.env.Now()
	if u == nil {
		return 0
	}
	return min(u.roll.Forgive(now, ReplyWait), max(u.half.Forgive(now, 2*time.Duration(Anything))-time.Duration(Anything), 0))
}
