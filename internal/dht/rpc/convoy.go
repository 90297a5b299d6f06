package rpc

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// Lookups can share datagrams only if their requests wait at the same moment. So those that have queued begin together,
// as a convoy. Its length goes by what lookups have lately sent: dozens where they share nearly all, and one or two
// in a large network, where a longer convoy would only make a longer queue.

const (
	// jobBytes is about what a lookup or a publish sends in a large network.
	jobBytes = 12 << 10
	// The mean of what lookups send follows about the last meanOver.
	meanOver = 4
	// convoyTime is how much of the upload cap one convoy may take.
	convoyTime = 400 * time.Millisecond
	// While at least manyLookups are running, convoys are gapEach apart for each of them, and at most maxGap. That
	// little wait costs their callers less than the datagrams that it saves.
	manyLookups, gapEach, maxGap = 16, 200 * time.Microsecond, 10 * time.Millisecond
	// maxRunning bounds the jobs that are followed to their end. An older one keeps what was set aside for it.
	maxRunning = 1024
)

// A runningJob has begun, with so many bytes of the cap set aside for it.
type runningJob struct {
	*Job
	aside int
}

// beginConvoy begins the ith job, and if that is a lookup, those behind it that there is room for.
// It reports whether any has begun.
func (ep *Endpoint) beginConvoy(i int) bool {
	s := &ep.scheduler
	first, end := s.jobs[i], i+1
	if first.Purpose == wire.ForLookup {
		most := min(i+ep.convoyLength(), len(s.jobs))
		for end < most && s.jobs[end].priority() == first.priority() {
			end++
		}
	}
	convoy, begun := slices.Clone(s.jobs[i:end]), s.begun
	s.jobs = slices.Delete(s.jobs, i, end)
	s.gathering = len(convoy) > 1
	for _, job := range convoy {
		ep.begin(job)
	}
	if s.begun == begun {
		s.gathering = false
		return false
	}
	s.turns++
	if first.Purpose == wire.ForLookup {
		*s.nextConvoyOf(first.Job) = ep.env.Now().Add(ep.gap(first.Job, len(convoy)))
	}
	return true
}

func (ep *Endpoint) convoyLength() int {
	bytes := max(min(ep.Window.limit, ep.uplink.Carries(convoyTime)), jobBytes)
	return min(max(bytes/ep.scheduler.lookupBytes, 1), wire.MaxBundle, ep.scheduler.pace.longestConvoy())
}

// gap returns how long after job's convoy of n the next of its priority may begin.
func (ep *Endpoint) gap(job *Job, n int) time.Duration {
	s, running := &ep.scheduler, 0
	for _, other := range s.running {
		if other.priority() == job.priority() {
			running++
		}
	}
	if running < manyLookups {
		return 0
	}
	return max(min(time.Duration(running)*gapEach, maxGap), s.pace.take(ep.env.Now(), n))
}

func (s *scheduler) nextConvoyOf(job *Job) *time.Time {
	if job.Bulk {
		return &s.nextBulkConvoy
	}
	return &s.nextConvoy
}

// begin begins a job unless it is over.
func (ep *Endpoint) begin(job waitingJob) {
	if job.Over {
		return
	}
	s, aside := &ep.scheduler, jobBytes
	if job.Purpose == wire.ForLookup {
		aside = min(s.lookupBytes, jobBytes)
	}
	s.begun, s.retried = s.begun+1, max(s.retried-1, 0)
	ep.uplink.Begin(ep.env.Now(), aside)
	s.running = append(slices.Delete(s.running, 0, max(len(s.running)-maxRunning+1, 0)), runningJob{job.Job, aside})
	job.begin()
}

// reclaim gives the cap back what was set aside for the jobs that have ended, and that they did not send.
func (ep *Endpoint) reclaim() {
	s := &ep.scheduler
	s.running = slices.DeleteFunc(s.running, func(job runningJob) bool {
		if !job.Over {
			return false
		}
		ep.uplink.End(ep.env.Now(), job.aside-job.Sent)
		if job.Purpose == wire.ForLookup && job.Sent > 0 {
			s.lookupBytes += (job.Sent - s.lookupBytes) / meanOver
		}
		return true
	})
}
