package rpc

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// However much more urgent work there is, upkeep gets one turn in upkeepShare, so that nothing expires for want of it.
const upkeepShare = 4

// Less urgent work holds a job up only until it has sent turnRequests since the last began, for strangers can cause
// gossip without end. That is several lookups' worth, since a peer whose lookups starve its joining stays on an island.
const turnRequests = 128

// bulkPatience is how long a bulk lookup lets single calls go first. After that it counts as one of them.
const bulkPatience = 3 * time.Second

// A queue of longQueue jobs is not gone through for each that joins it, but for one in sweepEvery.
const longQueue, sweepEvery = 256, 32

// A scheduler holds the peer's own work back for the sake of the window and the upload cap. A job begins only
// while no request of its own priority waits, so the requests that wait are those of a few jobs, and what has begun is finished.
type scheduler struct {
	// rescues has every job that has been admitted and is one.
	rescues []*Job
	// Both are in order of priority, and then of arrival.
	requests []*request
	jobs     []waitingJob
	timer    timer.Timer
	// running are the latest jobs to have begun, until they are seen to be over.
	running   []runningJob
	reclaimed time.Time
	// carriers has the queued request that further ones for a peer can ride with.
	carriers map[keyspace.Point]*request
	// begun counts the jobs that have, and turns counts a convoy of them as one.
	begun, turns int
	// admitted counts the jobs that have queued, and estimate is the last Delay of a lookup.
	admitted int
	estimate estimate
	// passed counts the queued requests that have left since a job last began, but for those of lookups.
	passed int
	// retried is run up by retries, and each job that begins pays off one.
	retried int
	// lookupBytes is the mean of what the latest lookups have sent.
	lookupBytes int
	pace        pace
	// No convoy begins before its time.
	nextConvoy, nextBulkConvoy time.Time
	// Requests are queued for a moment, so as to share datagrams, while a convoy is gathering
	// and while the peer is unpacking the replies of one datagram.
	gathering *convoy
	unpacking bool
	// apart says that the lookups of the last convoy asked different peers.
	apart bool
	// repairsTurn says that the last request to go by the share of background work was a renewal's.
	repairsTurn bool
	// capped is when anything last had to wait for the upload cap.
	capped time.Time
}

type estimate struct {
	delay time.Duration
	// It was made at that time, when so many jobs had been admitted.
	at       time.Time
	admitted int
}

type waitingJob struct {
	*Job
	begin func()
	// since is when it came, and after is how many jobs had begun by then.
	since time.Time
	after int
}

// Admit calls begin once there is room for another lookup or publish, unless the job is over first.
func (ep *Endpoint) Admit(job *Job, begin func()) {
	s := &ep.scheduler
	s.admitted++
	if len(s.jobs) < longQueue || s.admitted%sweepEvery == 0 {
		s.jobs = slices.DeleteFunc(s.jobs, func(w waitingJob) bool { return w.Over })
	}
	s.jobs = insert(s.jobs, waitingJob{job, begin, ep.env.Now(), s.begun})
	job.sentBefore = int32(job.Sent)
	if job.isRescue() && !slices.Contains(s.rescues, job) {
		s.rescues = append(s.rescues, job)
	}
	ep.releaseSoon()
}

// releaseSoon has the queues looked at before this step of the peer's ends, unless a convoy is gathering.
func (ep *Endpoint) releaseSoon() {
	if ep.scheduler.gathering == nil {
		ep.env.Reset(&ep.scheduler.timer, 0)
	}
}

// releaseIfWaiting is for when the window has gained room.
func (ep *Endpoint) releaseIfWaiting() {
	if ep.scheduler.timer.Running() {
		ep.env.Reset(&ep.scheduler.timer, 0)
	}
}

// Delay estimates how long a new job would wait to begin and to be heard, from how quickly the queue has moved.
func (ep *Endpoint) Delay(purpose wire.Purpose) time.Duration {
	s := &ep.scheduler
	if purpose != wire.ForLookup || len(s.jobs) < longQueue {
		return ep.delay(purpose)
	}
	if s.admitted-s.estimate.admitted >= sweepEvery || ep.env.Since(s.estimate.at) > maxGap {
		s.estimate = estimate{ep.delay(purpose), ep.env.Now(), s.admitted}
	}
	return s.estimate.delay
}

func (ep *Endpoint) delay(purpose wire.Purpose) time.Duration {
	s, ahead := &ep.scheduler, 0
	doubling := ep.Window.doubling() && ep.env.Since(s.capped) >= lingers
	var each time.Duration
	for _, w := range s.jobs {
		if w.Purpose > purpose || w.Bulk {
			break
		}
		if w.Over {
			continue
		}
		// Behind a window that is still doubling, the queue will move far more quickly than it has.
		if doubling {
			return ep.env.Since(w.since) + ep.Backlog()
		}
		// A burst that has only just come says nothing yet.
		if ahead++; each == 0 && ep.env.Since(w.since) > minPatience {
			each = ep.env.Since(w.since) / time.Duration(s.begun-w.after+1)
		}
	}
	return each*time.Duration(ahead) + ep.Backlog()
}

// Congested reports whether the peer has more to send than there is room for, or is strained. A little background work that yields is no sign of that.
func (ep *Endpoint) Congested() bool {
	requests, _ := ep.inLine()
	yielding := ep.Takes(len(ep.scheduler.requests) * wire.MaxDatagram / wire.Amplification) // Most requests are padded to that.
	full := ep.uplink.Wait(ep.env.Now(), NewWork) > 0 || ep.uplink.WaitToBegin(ep.env.Now(), NewWork) > 0
	return len(requests) > 0 || Rank(yielding) > NewWork || full || ep.Strained()
}

// Queued reports whether any request or job is waiting its turn. Work that a stranger asks for
// and can do without must not join that queue, since a job begins only once the requests ahead of it have left.
func (ep *Endpoint) Queued() bool {
	requests, jobs := ep.inLine()
	// Bulk lookups hold nothing up.
	return ep.scheduler.gathering != nil ||
		slices.ContainsFunc(requests, func(r *request) bool { return !r.job.Bulk }) ||
		slices.ContainsFunc(jobs, func(w waitingJob) bool { return !w.Bulk })
}

// wantsRoom is Queued, with the bulk lookups.
func (ep *Endpoint) wantsRoom() bool {
	requests, jobs := ep.inLine()
	return len(requests)+len(jobs) > 0
}

// Backlogged reports whether background work has long been waiting to begin, so that more of it would only use up its time in the queue.
func (ep *Endpoint) Backlogged() bool {
	return slices.ContainsFunc(ep.scheduler.jobs, func(w waitingJob) bool {
		return !w.Over && w.Purpose.Background() && ep.env.Since(w.since) > maxPatience
	})
}

// inLine returns what waits to be sent or to begin. Background work that yields to lookups has stepped out of the line, and holds nothing up.
func (ep *Endpoint) inLine() (requests []*request, jobs []waitingJob) {
	requests, jobs = ep.scheduler.requests, ep.scheduler.jobs
	if len(requests)+len(jobs) > 0 && ep.uplink.Yields(ep.env.Now()) > 0 {
		return requests[:ep.scheduler.urgentRequests()], jobs[:ep.scheduler.urgentJobs()]
	}
	return requests, jobs
}

// Defers reports whether periodic upkeep should skip this turn. It skips most while the peer is congested, and never all.
func (ep *Endpoint) Defers() bool { return ep.Congested() && ep.env.Rand.IntN(upkeepShare) > 0 }

func (ep *Endpoint) enqueue(r *request) {
	s := &ep.scheduler
	sharing := s.gathering != nil || s.unpacking
	switch ahead, _ := ep.inLine(); {
	case r.to.Key == ep.env.Self.Key:
		ep.askSelf(r)
	case len(ahead) == 0 && !sharing && ep.wait(r.job, Requests) == 0:
		ep.transmit(r)
	default:
		ep.enqueueToShare(r)
	}
}

// enqueueToShare queues r even if there is room for it, so that others for its peer can join it.
func (ep *Endpoint) enqueueToShare(r *request) {
	ep.scheduler.queue(r)
	if ep.scheduler.gathering != nil {
		ep.board(r)
	}
	ep.releaseSoon()
}

// wait returns 0 if something of the given rank may be sent, and otherwise when to ask again.
func (ep *Endpoint) wait(job *Job, rank Rank) time.Duration {
	wait := ep.uplink.Wait(ep.env.Now(), rank)
	if job.Purpose.Background() && !ep.hurries(job) {
		wait = max(wait, ep.uplink.Yields(ep.env.Now()))
	}
	if ep.Window.exempt(job) {
		return wait
	}
	return max(wait, ep.Window.waitFor(job))
}

// waitToBegin is wait for a job that has not begun.
func (ep *Endpoint) waitToBegin(job *Job) time.Duration {
	wait := max(ep.wait(job, Requests), ep.capWait(job))
	if job.Purpose == wire.ForLookup {
		wait = max(wait, ep.convoyWait(job))
	}
	return wait
}

// capWait returns how long the upload cap keeps a job from beginning. Less urgent requests keep the cap just too
// full for that. So once they have had their turn, the job may begin whenever one of them could leave.
func (ep *Endpoint) capWait(job *Job) time.Duration {
	sent, begun := NewWork, NewWork
	switch {
	case job.Bulk:
		sent, begun = bulkWork, bulkWork
	case ep.scheduler.passed >= turnRequests:
		sent = Requests
	}
	return max(ep.uplink.Wait(ep.env.Now(), sent), ep.uplink.WaitToBegin(ep.env.Now(), begun))
}

// release lets go of as much as there is room for, and comes back for the rest.
func (ep *Endpoint) release() {
	s := &ep.scheduler
	ep.reclaim()
	ep.promoteBulk()
	for len(s.requests)+len(s.jobs) > 0 {
		if ep.releaseOwed() || ep.releaseRenewal() {
			ep.env.Reset(&s.timer, time.Microsecond)
			return
		}
		requests, jobs := ep.inLine()
		yields := ep.uplink.Yields(ep.env.Now())
		if len(requests)+len(jobs) == 0 {
			ep.env.Reset(&s.timer, yields)
			return
		}
		next, due := s.nextJob(requests, jobs)
		// A job that goes outside the window must not wait for upkeep's turn, which waits for the window.
		if !due && len(jobs) > 0 && ep.Window.exempt(s.jobs[0].Job) && !ep.Window.exempt(s.requests[0].job) {
			next, due = 0, true
		}
		if due && ep.waitToBegin(s.jobs[next].Job) == 0 {
			begun := s.begun
			ep.beginConvoy(next)
			if s.begun == begun+1 && len(s.requests)+len(s.jobs) > 0 {
				ep.env.Reset(&s.timer, time.Microsecond) // The next must see what this one is about to send.
				return
			}
			continue
		}
		var wait, capWait time.Duration
		if len(requests) > 0 {
			wait, capWait = ep.wait(s.requests[0].job, Requests), ep.uplink.Wait(ep.env.Now(), Requests)
		} else {
			wait, capWait = ep.waitToBegin(s.jobs[next].Job), ep.capWait(s.jobs[next].Job)
		}
		if wait > 0 {
			if capWait > 0 {
				s.capped = ep.env.Now()
			}
			if len(requests)+len(jobs) < len(s.requests)+len(s.jobs) {
				wait = min(wait, yields)
			}
			ep.env.Reset(&s.timer, wait)
			return
		}
		if requests[0].job.Purpose != wire.ForLookup {
			s.passed++
		}
		ep.sendQueued(0)
	}
}

// releaseOwed lets go of one request or job of background work, ahead of all else, if others are
// after the cap and it has not had its share. It reports whether it did.
func (ep *Endpoint) releaseOwed() bool {
	s := &ep.scheduler
	if ep.uplink.Wait(ep.env.Now(), spare) == 0 {
		return false
	}
	if i := s.nextInBackground(); i < len(s.requests) {
		if ep.wait(s.requests[i].job, Requests) > 0 {
			return false
		}
		s.repairsTurn = s.requests[i].job.Purpose != wire.ForRepair
		ep.sendQueued(i)
		return true
	}
	i := s.urgentJobs()
	if i == len(s.jobs) || ep.wait(s.jobs[i].Job, Requests) > 0 {
		return false
	}
	ep.beginConvoy(i)
	return true
}

// nextInBackground returns the index of the background request whose turn it is, or the queue's length. Renewals and
// repair take turns, since renewals fail and are repeated for as long as their holders are catching up.
func (s *scheduler) nextInBackground() int {
	repair := sort.Search(len(s.requests), func(i int) bool { return s.requests[i].job.Purpose == wire.ForRepair })
	if s.repairsTurn && repair < len(s.requests) {
		return repair
	}
	return s.urgentRequests()
}

// hurries reports whether a rescue cannot wait for its usual turn.
func (ep *Endpoint) hurries(job *Job) bool { return job.isRescue() && (job.Imminent || ep.Strained()) }

// releaseRenewal lets go of one job or request of a rescue, ahead of all else, and reports whether it did. It would
// otherwise wait behind lookups, or behind other renewals that ask the dead again and again.
func (ep *Endpoint) releaseRenewal() bool {
	s := &ep.scheduler
	s.rescues = slices.DeleteFunc(s.rescues, func(job *Job) bool { return !job.isRescue() })
	if len(s.rescues) == 0 {
		return false
	}
	mayGo := func(job *Job) bool { return ep.hurries(job) && ep.wait(job, Requests) == 0 }
	if i := slices.IndexFunc(s.jobs, func(w waitingJob) bool { return mayGo(w.Job) }); i >= 0 {
		ep.beginConvoy(i)
		return true
	}
	i := slices.IndexFunc(s.requests, func(r *request) bool { return mayGo(r.job) })
	if i >= 0 {
		ep.sendQueued(i)
	}
	return i >= 0
}

// urgentRequests and urgentJobs return how many come before the background work.
func (s *scheduler) urgentRequests() int {
	return sort.Search(len(s.requests), func(i int) bool { return s.requests[i].job.Purpose.Background() })
}

func (s *scheduler) urgentJobs() int {
	return sort.Search(len(s.jobs), func(i int) bool { return s.jobs[i].Purpose.Background() })
}

// sendQueued takes the ith request out of the queue, and sends it if anyone still waits for it.
func (ep *Endpoint) sendQueued(i int) {
	ep.transmitWithRiders(take(&ep.scheduler.requests, i))
}

// promoteBulk makes a single call of the first bulk lookup, if those have kept it and all others waiting too long.
func (ep *Endpoint) promoteBulk() {
	s := &ep.scheduler
	if len(s.jobs) == 0 || ep.env.Since(s.nextBulkConvoy) < bulkPatience {
		return
	}
	i := sort.Search(len(s.jobs), func(i int) bool { return s.jobs[i].Bulk || s.jobs[i].Purpose.Background() })
	if i < len(s.jobs) && s.jobs[i].Bulk && ep.env.Since(s.jobs[i].since) > bulkPatience {
		job := take(&s.jobs, i)
		job.Bulk, job.since, job.after = false, ep.env.Now(), s.begun
		s.jobs = insert(s.jobs, job)
	}
}

// nextJob returns the index of the job whose turn it is, and whether it comes before the requests that wait. That is
// the most urgent job, and it goes ahead of less urgent requests. But on upkeep's turn it is the oldest, and up to
// turnRequests of those go first. Bulk lookups have no part in that turn.
func (s *scheduler) nextJob(requests []*request, jobs []waitingJob) (next int, due bool) {
	if len(jobs) == 0 {
		return 0, false
	}
	urgent := len(requests) == 0 || jobs[0].priority() < requests[0].priority()
	if s.turns%upkeepShare > 0 {
		return 0, urgent
	}
	// Single lookups come first, and may be thousands. The first of them is the oldest.
	lookup := Job{Purpose: wire.ForLookup}
	others := sort.Search(len(jobs), func(i int) bool { return jobs[i].priority() > lookup.priority() })
	for i, w := range jobs[others:] {
		older := jobs[next].Bulk || w.since.Before(jobs[next].since)
		if older && !w.Bulk {
			next = others + i
		}
	}
	if len(requests) > 0 && requests[0].job.Bulk {
		return next, !jobs[next].Bulk
	}
	return next, len(requests) == 0 || (urgent && s.passed >= turnRequests)
}

func (r *request) priority() int { return r.job.priority() }

// insert puts item behind all others of its own priority or a better one.
func insert[T interface{ priority() int }](queue []T, item T) []T {
	i := sort.Search(len(queue), func(i int) bool { return queue[i].priority() > item.priority() })
	return slices.Insert(queue, i, item)
}

func take[T any](queue *[]T, i int) T {
	item := (*queue)[i]
	if i == 0 && len(*queue) > 1 {
		clear((*queue)[:1])
		*queue = (*queue)[1:] // A long queue must not be moved for each item.
	} else {
		*queue = slices.Delete(*queue, i, i+1)
	}
	return item
}
