package rpc

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Overload is what keeps a peer from doing all that is asked of it.
type Overload uint8

// The overloads.
const (
	None      Overload = iota
	Processor          // datagrams wait to be read
	Link               // what the peer sends queues on the way, most likely at its own uplink
	Cap                // its own work waits for the upload cap
	Peers              // much of the network answers late
)

func (o Overload) String() string { return [...]string{"", "processor", "link", "cap", "peers"}[o] }

const (
	// lingers is how long an overload is believed in after the last sign of it.
	lingers = 10 * time.Second
	// The budget is one retry for every retryShare jobs, after a burst of retryBurst that is for users' calls.
	retryShare, retryBurst = 10, 3
	// usualRetries is how many it takes to give up on the silent.
	usualRetries = 2
)

// A backlog is how far behind the peer is with reading its socket.
type backlog struct {
	// delay is how long the last datagram had waited. If no other is read before until, none was waiting.
	delay time.Duration
	until time.Time
	// grave is when a datagram had last waited for longer than any patience.
	grave time.Time
}

// SetBacklog takes how long the datagram that is read next has waited, or how late the peer has been woken.
func (ep *Endpoint) SetBacklog(delay time.Duration) {
	b, now := &ep.backlog, ep.env.Now()
	if b.delay, b.until = delay, now.Add(min(delay, maxPatience)); delay > maxPatience {
		b.grave = now
	}
}

// Backlog returns how long the datagrams that are being read now have waited.
func (ep *Endpoint) Backlog() time.Duration {
	if ep.env.Now().Before(ep.backlog.until) {
		return ep.backlog.delay
	}
	return 0
}

// timeLeft returns 0 if a wait is over, and otherwise when to ask again. A wait is not over until all that
// arrived within it has been read. Or else the peer's own slowness would leave it with the quickest replies alone.
func (ep *Endpoint) timeLeft(began time.Time, wait time.Duration) time.Duration {
	left := wait - ep.env.Since(began)
	if left > 0 {
		return left
	}
	return max(min(left+ep.Backlog(), ep.backlog.until.Sub(ep.env.Now())), 0)
}

// Strained reports whether replies are so late, by our fault or by that of the network, that silence says little.
func (ep *Endpoint) Strained() bool { return ep.behind() || ep.peersSlow() }

// peersSlow reports whether much of the network answers late, or is there and does not answer.
// IDs that are placed around the peer can send it many warnings, but cannot silence the members whom it polls.
func (ep *Endpoint) peersSlow() bool {
	warned := ep.Warnings.many(ep.env.Now()) && ep.Gauge.promptRate() < 0.5
	return ep.Gauge.Slow() || ep.Gauge.Losing() || warned
}

// Prompt reports whether more members are being heard in time than Sybils could account for. That asks less
// than not being Strained, which Sybils can bring about now and then by answering late.
func (ep *Endpoint) Prompt() bool { return !ep.behind() && ep.Gauge.promptRate() >= threat.Plenty }

// Shunned reports whether the network is there, and refuses the peer for its clock. Whoever serves it all the same
// shares the error, or is a liar. Sybils who outlive a disaster are too few to bring this about.
func (ep *Endpoint) Shunned() bool {
	return ep.env.ClockIsOff() && ep.Gauge.ResponseRate() >= threat.Plenty
}

// SilenceCounts reports whether a request without a reply says anything about its peer. It does
// not under strain, nor when we have just been sending more than the link carries.
func (ep *Endpoint) SilenceCounts() bool {
	return !ep.Strained() && ep.env.Since(ep.Window.lowered) >= lingers
}

func (ep *Endpoint) behind() bool { return ep.env.Since(ep.backlog.grave) < lingers }

// MayRetry reports whether a job may ask the silent again, and if so books that. There is a budget while the peer
// is strained, since the first requests are probably still queued somewhere, while users' calls as urgent have yet to begin,
// and if the caller expects it to be futile. Once most members are gone no call ends without retries, so it is the others who must wait.
//
// A writer also waits for members who are catching up. Beyond the rounds that the silent need, its retries have only a
// share of the cap, or they would take what those members need to be done.
func (ep *Endpoint) MayRetry(job *Job, futile bool) bool {
	writes := job.Purpose != wire.ForLookup && job.Purpose != wire.ForTable
	insists := writes && job.retries >= usualRetries && !job.Lapsing
	if insists && !ep.uplink.MayRewrite(ep.env.Now()) {
		return false
	}
	allowed := ep.hasRetryBudget(job, futile)
	if allowed {
		job.retries++
	}
	return allowed
}

func (ep *Endpoint) hasRetryBudget(job *Job, futile bool) bool {
	s := &ep.scheduler
	waits := func(w waitingJob) bool { return !w.Over && !w.Bulk && w.Purpose <= min(job.Purpose, wire.ForPublish) }
	// A call that has begun is nearer to its answer than one that waits for the cap, and its bytes are spent.
	finishing := job.Purpose == wire.ForLookup && job.retries < usualRetries && ep.Overload() == Cap
	goesFirst := finishing || ep.Window.exempt(job) || !slices.ContainsFunc(s.jobs, waits)
	if !futile && !ep.Strained() && goesFirst {
		return true
	}
	if s.retried+retryShare > retryShare*retryBurst || s.retried > 0 && job.Purpose > wire.ForPublish {
		return false
	}
	s.retried += retryShare
	return true
}

// Overload returns what has held the peer back in the last few seconds, if anything.
func (ep *Endpoint) Overload() Overload {
	switch w := &ep.Window; {
	case ep.behind():
		return Processor
	case ep.env.Since(w.cut) < lingers:
		return w.cause
	case ep.peersSlow():
		return Peers
	case ep.env.Since(ep.scheduler.capped) < lingers:
		return Cap
	}
	return None
}
