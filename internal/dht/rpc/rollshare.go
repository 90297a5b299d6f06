package rpc

import (
	"time"

	"github.com/lanternway/lanternway/internal/timer"
)

// A busy peer would call the roll without a pause, and that alone can fill its cap and those of the members who answer.
// So while over half of the cap is in use, those pings have a share of it. More callers then wait for each round.
const rollShare = 12

// SentForRoll books so many bytes of a roll call's pings, for the most urgent job that it serves.
func (ep *Endpoint) SentForRoll(job *Job, bytes int) {
	if u := ep.uplink; u != nil {
		u.rollFor(job).Spend(ep.env.Now(), u.time(bytes)*rollShare)
	}
}

// RollWait returns how long it is until another round of a roll call may begin. That is never more than a ReplyWait.
func (ep *Endpoint) RollWait(job *Job) time.Duration {
	u, now := ep.uplink, ep.env.Now()
	if u == nil {
		return 0
	}
	overHalf := max(u.half.Forgive(now, 2*time.Duration(Anything))-time.Duration(Anything), 0)
	return min(u.rollFor(job).Forgive(now, ReplyWait), overHalf)
}

// rollFor gives lists and background work a share of their own, so that a single call does not wait for their pings.
func (u *Uplink) rollFor(job *Job) *timer.Bucket {
	if job.Bulk || job.Purpose.Background() {
		return &u.bulkRoll
	}
	return &u.roll
}
