package dht

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

const (
	// collapse is a fall of the response rate that chance does not explain.
	collapse = 0.3
	// silenceSpan is the time that the fall is measured over.
	silenceSpan = 30 * time.Second
	// After one, the peer offers again what it signed in the last reofferFor, if too few holders have that.
	reofferFor = time.Hour
	// All owners notice a collapse together, and most partitions soon end. So new keys that may still have holders
	// wait for outageGrace, and then go one slice of the key space in each sliceGap.
	outageGrace, sliceGap = time.Minute, 15 * time.Second
	sliceBits             = 4
	// They are left alone if the collapse has not lasted for that long within outageMemory.
	outageMemory = 10 * time.Minute
	// While most members are silent, a new version has few holders and their loss hardly shows. So it is
	// offered three more times, reofferGap apart.
	reofferGap = 90 * time.Second
)

// An outage has an owner stand in for holders who may all be gone.
type outage struct {
	// silence is a running average of the share of members that do not answer.
	silence float64
	// before is the response rate that was usual when the last collapse began.
	before float64
	began  time.Time
	// reoffered is when the peer last offered its newest versions again, and nextSlice when the next slice is due.
	reoffered, nextSlice time.Time
	slicesLeft           uint8
	// fallen says that the response rate has just collapsed.
	fallen bool
}

// An offerer is the part of a publish.Publisher that an outage uses.
type offerer interface {
	Reoffer(since time.Time)
	ReofferRest(since time.Time, r keyspace.Range)
	Reinforce(since time.Time)
}

// review takes the share of members who answer, once in every rpc.Tick.
func (o *outage) review(e *env.Env, rate float64, owner offerer) {
	now, usual := e.Now(), 1-o.silence
	fallen := rate < collapsed(usual)
	o.silence += (1 - rate - o.silence) * float64(rpc.Tick) / float64(silenceSpan)
	switch {
	case fallen && !o.fallen:
		owner.Reoffer(now.Add(-reofferFor))
		o.begin(now, usual)
	case rate < 0.5 && now.Sub(o.reoffered) >= reofferGap:
		owner.Reinforce(now.Add(-3 * reofferGap))
		o.reoffered = now
	}
	o.fallen = fallen
	o.offerSlice(e, rate, owner)
}

// collapsed returns the response rate below which a usual one has collapsed.
// Chance moves a low rate less, and a second collapse has less far to fall.
func collapsed(usual float64) float64 { return max(usual-collapse, usual/2-0.5/rpc.Samples) }

func (o *outage) begin(now time.Time, usual float64) {
	if o.slicesLeft == 0 {
		o.before, o.nextSlice = usual, now.Add(outageGrace)
	}
	o.began, o.reoffered, o.slicesLeft = now, now, 1<<sliceBits
}

// offerSlice offers the next slice if that is due, and the rate is not halfway back.
func (o *outage) offerSlice(e *env.Env, rate float64, owner offerer) {
	if e.Since(o.began) > outageMemory {
		o.slicesLeft = 0
	}
	lasts := rate < (o.before+collapsed(o.before))/2
	if o.slicesLeft == 0 || e.Now().Before(o.nextSlice) || !lasts {
		return
	}
	o.slicesLeft, o.nextSlice = o.slicesLeft-1, e.Now().Add(sliceGap)
	// Each owner has an order of its own, so that no part of the network gets everyone's offers at once.
	point := e.Self.Position ^ keyspace.Point(o.slicesLeft)<<(64-sliceBits)
	owner.ReofferRest(o.began.Add(-reofferFor), point.Subtree(sliceBits))
}
