package rollcall

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file lets an operator take members off the roll who are gone for good. The peers that trust its node follow.

// Forget takes one member off the roll, though never one of the listed, or of so many others who are still missed.
// So it does no harm that the roll may have fallen since that member left.
func (r *Roll) Forget(missed int) {
	r.declare(max(r.size()-1, r.members.Size()-float64(r.Forgotten()-missed)))
}

// ForgetAll takes all members off the roll who are not listed.
func (r *Roll) ForgetAll() { r.declare(0) }

// Declared returns the roll if an operator has lowered it within the longest lifetime, and otherwise 0.
func (r *Roll) Declared() uint32 {
	if r.declared == 0 {
		return 0
	}
	return uint32(r.size())
}

// Follow takes what an honest peer has Declared.
func (r *Roll) Follow(declared uint32) {
	if declared > 0 && r.Ready() && max(float64(declared), r.listed()) < r.size() {
		r.declare(float64(declared))
	}
}

// Needed returns how many answers clear a bar on the roll.
func (r *Roll) Needed(bar Bar) int { return int(bar(r.size())) + 1 }

// Hinders reports whether the members who have lapsed are so many that a call fails for want of them.
func (r *Roll) Hinders() bool {
	n := r.listed()
	onlyTheySave := n > ToSave(n) && n <= ToSave(r.size())
	tooFew := r.Short() && (onlyTheySave || n <= ToDeny(r.size()))
	return r.Ready() && (tooFew || r.standing.failing) // Newcomers may have filled the list.
}

// declare lowers the roll to n, or to the size of the list if that is more.
func (r *Roll) declare(n float64) {
	was, enrolled := r.size(), r.standing.enrolled
	r.standing.shrinkTo(max(n, r.listed()))
	if n >= was && r.standing.enrolled == enrolled {
		return
	}
	r.declared = r.env.Now().Unix()
	r.kept, r.seen = min(max(n, r.listed()), was), min(r.seen, r.listed())
	r.write()
}

// consult follows each group of Vouchers in which all have declared a roll. The highest counts, as it may be the only
// honest one.
func (r *Roll) consult() {
	for _, group := range r.Vouchers() {
		r.consulted = r.env.Now()
		awaited, highest, enrolled := len(group), uint32(0), uint32(1)
		for _, voucher := range group {
			r.ep.Call(r.ep.TableJob(), voucher, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) {
				pong, ok := rpc.BodyOf[*wire.Pong](reply)
				if !ok || pong.Declared == 0 {
					return
				}
				awaited, highest, enrolled = awaited-1, max(highest, pong.Declared), max(enrolled, pong.Enrolled)
				if awaited == 0 {
					// If newcomers have filled the list again, this is all that has fallen.
					r.standing.enrolled = min(r.standing.enrolled, float64(enrolled))
					r.Follow(highest)
				}
			})
		}
	}
}
