// Package verdict checks a history against the promises that lab/audit/PROMISES.md lists.
package verdict

import (
	"net/http"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
	"github.com/lanternway/lanternway/lab/audit/proof"
)

// The figures in the promises.
const (
	quorum         = 8
	closest        = 20
	minute         = time.Minute
	lookupDeadline = 10 * time.Second
	cacheAge       = 30 * time.Second
	linger         = 65 * time.Second // How long a node that has stopped may be called online.
	pageSize       = 20
	onlineTime     = 2 * time.Second
	slowLookup     = 5 * time.Second
)

// The audit's own figures, where the documents give none.
const (
	publishDeadline = time.Minute
	lag             = 250 * time.Millisecond // How long after it was made an answer may be noted.
	overtime        = time.Second            // How long past its deadline a call may end.
	rolePoll        = 2 * time.Second        // How late a change of role may be noted.
	unnoticed       = 3 * time.Second        // How long a peer that left without a word may be taken to be there.
)

// Judge checks a history.
func Judge(h *history.History) *Report {
	j := &judge{
		timeline: newTimeline(h), h: h, report: newReport(h), opened: map[string]opened{}, lists: map[int][]*history.Call{},
		hot:    map[string]bool{},
		number: map[string]int{}, offers: map[string][]*offer{}, shown: map[sighting][]shown{}, lastSeen: map[[2]string]time.Duration{},
	}
	for n, node := range h.Nodes {
		position, _ := h.Network.Position(node.Peer)
		j.number[node.Peer], j.positions = n, append(j.positions, position)
	}
	for _, c := range h.Calls {
		j.enter(c)
	}
	for _, c := range h.Calls {
		j.manners(c)
		switch {
		case c.Writes():
			j.publish(c)
		case c.Reads():
			j.lookup(c)
		case c.Op == history.Held:
			j.holdings(c)
		case c.Op == history.Own:
			j.own(c)
		}
	}
	j.roles()
	j.diagnoses()
	j.lotteries()
	return j.report
}

type judge struct {
	*timeline
	h         *history.History
	report    *Report
	number    map[string]int // Of each peer.
	positions []uint64
	opened    map[string]opened
	offers    map[string][]*offer // By the key that is signed.
	shown     map[sighting][]shown
	lastSeen  map[[2]string]time.Duration // By key and owner, anywhere.
	lists     map[int][]*history.Call     // Of what each node holds.
	hot       map[string]bool             // The keys that a crowd of readers comes for.
	full      bool                        // The hoarder has been turned away, in a call that has been judged.
}

type opened struct {
	proof.Record
	err error
}

// sighting is one owner's record for one key, at one client.
type sighting struct {
	node       int
	key, owner string
}

type shown struct {
	call *history.Call
	history.Record
}

// enter indexes a call, so that each can be judged in the light of all the others.
func (j *judge) enter(c *history.Call) {
	if c.Writes() {
		j.enterWrite(c)
	}
	if c.Draw == "hot" || c.Draw == "flash" {
		j.hot[c.Key] = true
	}
	if c.Op == history.Held {
		j.lists[c.Node] = append(j.lists[c.Node], c)
	}
	for _, r := range c.Records {
		key := j.open(r).Key
		j.lastSeen[[2]string{key, r.Owner}] = c.Start
		if c.Op != history.Held {
			s := sighting{c.Node, key, r.Owner}
			j.shown[s] = append(j.shown[s], shown{c, r})
		}
	}
}

func (j *judge) open(r history.Record) opened {
	o, ok := j.opened[string(r.Signed)]
	if !ok {
		o.Record, o.err = j.h.Network.Open(r.Signed)
		j.opened[string(r.Signed)] = o
	}
	return o
}

// when turns a date into the history's time.
func (j *judge) when(date time.Time) time.Duration { return date.Sub(j.h.Start) }

// keyOf is the key that a call's records must be signed for.
func keyOf(c *history.Call) string {
	if c.Op == history.Locate {
		return proof.AddressKey(c.Key)
	}
	return proof.ContentKey(c.Key)
}

func acknowledged(c *history.Call) bool { return c.Status == http.StatusOK && len(c.Records) == 1 }

func answered(c *history.Call) bool {
	return c.Status == http.StatusOK || c.Status == http.StatusNotFound
}
