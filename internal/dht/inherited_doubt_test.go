//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// These tests are about newcomers, who know that members are missing only because their neighbours have warned them.

// A warnedClub has had an evening on which eight members saved an update and a new key. Now only the ninth is on, with
// two newcomers.
type warnedClub struct {
	club
	newcomers             []*node
	first, updated, added record.Record
}

func newWarnedClub(t *testing.T) (c warnedClub) {
	w := newWorld(t, 9)
	c.club = club{w, w.nodes[1:9:9], w.nodes[:1:1]}
	owner := c.evening[1]
	c.first = owner.save(lasting(0, 1))
	c.switchTo(c.evening, 2*time.Hour)
	c.updated, c.added = owner.save(lasting(0, 2)), owner.save(lasting(1, 1))
	c.switchTo(c.morning, 9*time.Hour)
	for range 2 {
		c.newcomers = append(c.newcomers, c.add().startWith(c.morning[0].contact))
		c.run(time.Minute)
	}
	c.morning = append(c.morning, c.newcomers...)
	return c
}

func TestNewcomersKeepTheirDoubtThroughAnAbsenceOfTheirOwn(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(warnedClub){
		"all restart": func(c warnedClub) { c.switchTo(c.morning, time.Second) },
		"a night":     func(c warnedClub) { c.switchTo(c.morning, 9*time.Hour) },
		"the newcomers are back first": func(c warnedClub) {
			c.switchTo(c.newcomers, time.Second)
			c.switchOn(c.morning[:1])
		},
		"all pause": func(c warnedClub) {
			for _, n := range c.morning {
				n.paused = true
			}
			c.run(10 * time.Second)
			for _, n := range c.morning {
				n.resume()
			}
			c.run(2 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newWarnedClub(t)
			interrupt(c)
			c.expectUnsettled(c.morning, content(0), c.first)
			c.expectUnsettled(c.morning, content(1))

			c.switchOn(c.evening)
			for _, n := range c.morning {
				n.expect(content(0), c.updated)
				n.expect(content(1), c.added)
				n.expect(content(2))
			}
		})
	}
}

func TestNewcomersWhoAreLeftAloneDoNotKeepEachOtherInDoubtForGood(t *testing.T) {
	t.Parallel()
	c := newWarnedClub(t)
	for range 4 {
		c.switchTo(c.newcomers, 8*time.Hour)
		c.run(16 * time.Hour)
	}
	c.newcomers[0].expect(content(2))
}
