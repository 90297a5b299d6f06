package publish

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// A member that has taken the place of those who are gone cannot tell whether they had later versions than it is given.
// It has no such doubt about one that was signed since it came. So if a small community has no other holder, its owners
// sign their records afresh.

// A liar may be the only holder who answers. After afreshBurst times it can cause that once in afreshGap, which is no
// more often than usual renewals.
const afreshBurst, afreshGap = 4, 12 * time.Hour

type afresh struct {
	// since is the date from which the holders can confirm versions.
	since time.Time
	spent timer.Bucket
	// listed is when a small community last gained a member.
	listed time.Time
}

// from returns that date, unless the clock has been set back behind it. No version would then be late enough.
func (a *afresh) from(now time.Time) time.Time {
	if a.since.After(now) {
		return time.Time{}
	}
	return a.since
}

// answerDoubts takes a poll that has ended. One holder without a doubt is enough for readers.
func (p *Publisher) answerDoubts(q *poll) {
	if q.doubting > 0 && q.doubting == q.answered() {
		p.SignAfresh(q.returned)
	}
}

// SignAfresh replaces the live versions from before the holders' return, which is dated by their clocks.
func (p *Publisher) SignAfresh(returned time.Time) {
	a := &p.afresh
	now, _ := p.env.AgreedNow()
	isNews := returned.After(a.from(now)) && returned.Before(now)
	if !isNews || a.spent.Owed(p.env.Now()) > (afreshBurst-1)*afreshGap {
		return
	}
	a.since = now.Truncate(time.Millisecond)
	a.spent.Spend(p.env.Now(), afreshGap)
	p.Resume()
}

// Listed takes the news of a member. In a small community it may be the only holder, so it is given the records soon.
func (p *Publisher) Listed() {
	if p.Finder.Directory.Size() >= record.Quorum {
		return
	}
	p.afresh.listed = p.env.Now()
	if s := &p.auditor.routine; !s.visiting {
		p.env.Reset(&s.timer, hurryGap)
	}
	if p.shelf.totals.Queued > 0 {
		p.env.After(0, p.Resume)
	}
}

// gapAfterVisit is a sweep's gap, unless such a member may have been catching up, or has yet to get all that it lacks.
func (a *auditor) gapAfterVisit(s *sweep) time.Duration {
	if a.p.env.Since(a.p.afresh.listed).Abs() < routineGap {
		return min(s.gap, 2*hurryGap)
	}
	return s.gap
}
