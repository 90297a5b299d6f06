package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// offers notes what an owner is told to do about versions that it signed at one time.
type offers struct {
	signed  time.Time
	updates int
	// covered is the share of the key space whose new keys it has offered again.
	covered float64
}

func (o *offers) Reoffer(since time.Time) {
	if o.signed.After(since) {
		o.updates++
	}
}

func (o *offers) Reinforce(time.Time) {}

func (o *offers) ReofferRest(since time.Time, r keyspace.Range) {
	if o.signed.After(since) {
		o.covered += r.Share()
	}
}

// afterCalm returns an owner that signed half an hour ago, and a function that lets time pass at a response rate.
func afterCalm() (*offers, func(time.Duration, float64)) {
	net := rpctest.New(1)
	e := net.Add(1).Env
	owner, watch := &offers{signed: e.Now()}, new(outage)
	pass := func(d time.Duration, rate float64) {
		for range d / rpc.Tick {
			net.Advance(rpc.Tick)
			watch.review(e, rate, owner)
		}
	}
	pass(30*time.Minute, 0.9)
	return owner, pass
}

func TestAShortPartitionHasUpdatesOfferedAgainAndNoNewKeys(t *testing.T) {
	owner, pass := afterCalm()
	pass(rpc.Tick, 0.3)
	if owner.updates != 1 {
		t.Errorf("updates were offered %d times as the partition began", owner.updates)
	}
	pass(50*time.Second, 0.3)
	pass(20*time.Minute, 0.9)
	if owner.covered != 0 {
		t.Errorf("%.2f of the new keys were offered again, although their holders are back", owner.covered)
	}
}

func TestALastingCollapseHasAllNewKeysOfferedAgainLittleByLittle(t *testing.T) {
	owner, pass := afterCalm()
	pass(2*time.Minute, 0.3)
	if owner.covered == 0 || owner.covered > 0.35 {
		t.Errorf("%.2f of the new keys were offered again in two minutes", owner.covered)
	}
	pass(4*time.Minute, 0.3)
	if owner.covered != 1 {
		t.Errorf("%.2f of the new keys were offered again in six minutes", owner.covered)
	}
}
