package rpc

import (
	"slices"

	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A scheduler holds the peer's own work back for the sake of the upload cap. Jobs begin
// only while no request waits, so the requests that wait are those of a few jobs.
type scheduler struct {
	// Both are in order of priority, and then of arrival.
	requests []*request
	jobs     []waitingJob
	timer    timer.Timer
}

type waitingJob struct {
	*Job
	begin func()
}

// Admit calls begin once there is room for another lookup or publish, unless the job is over first.
func (ep *Endpoint) Admit(job *Job, begin func()) {
	s := &ep.scheduler
	s.jobs = slices.DeleteFunc(s.jobs, func(w waitingJob) bool { return w.Over })
	s.jobs = insert(s.jobs, waitingJob{job, begin}, func(w waitingJob) wire.Purpose { return w.Purpose })
	ep.env.Reset(&s.timer, 0)
}

// Congested reports whether the peer's own requests are waiting, so that upkeep had better skip a turn.
func (ep *Endpoint) Congested() bool {
	return len(ep.scheduler.requests) > 0 || ep.uplink.Wait(ep.env.Now(), NewWork) > 0
}

func (ep *Endpoint) enqueue(r *request) {
	switch s := &ep.scheduler; {
	case r.to.Key == ep.env.Self.Key:
		ep.askSelf(r)
	case len(s.requests) == 0 && ep.uplink.Wait(ep.env.Now(), Requests) == 0:
		ep.transmit(r)
	default:
		s.requests = insert(s.requests, r, func(r *request) wire.Purpose { return r.job.Purpose })
		ep.env.Reset(&s.timer, 0)
	}
}

// release lets go of as much as there is room for, and comes back for the rest.
func (ep *Endpoint) release() {
	s := &ep.scheduler
	for len(s.requests)+len(s.jobs) > 0 {
		rank := NewWork
		if len(s.requests) > 0 {
			rank = Requests
		}
		if wait := ep.uplink.Wait(ep.env.Now(), rank); wait > 0 {
			ep.env.Reset(&s.timer, wait)
			return
		}
		if len(s.requests) > 0 {
			if r := shift(&s.requests); r.heard != nil && !r.job.Over {
				ep.transmit(r)
			}
		} else if next := shift(&s.jobs); !next.Over {
			ep.uplink.Begin(ep.env.Now())
			next.begin()
		}
	}
}

// insert puts item behind all others of its own priority or a better one.
func insert[T any](queue []T, item T, priority func(T) wire.Purpose) []T {
	i := len(queue)
	for i > 0 && priority(queue[i-1]) > priority(item) {
		i--
	}
	return slices.Insert(queue, i, item)
}

func shift[T any](queue *[]T) T {
	first := (*queue)[0]
	*queue = slices.Delete(*queue, 0, 1)
	return first
}
