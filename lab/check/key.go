package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A key holds all the calls that name it, and what was found wrong with them.
type key struct {
	id        history.KeyID
	point     uint64
	targets   []history.Target
	plants    []*history.Plant
	lookups   []lookup
	publishes []publish
	findings  []finding
	// walks counts the follow-ups that had several pages, and those of them that left out an owner.
	walks Tally
	// queue has every owner in the order of arrival.
	queue queue
	// bursts are the times at which the key was read fast enough to be hot, in order.
	bursts []time.Duration
	// attacked is when an attacker's record was first seen under the key.
	attacked time.Duration
}

// A lookup is a line of the history and its verdict.
type lookup struct {
	*history.Lookup
	live        bool    // The key had a record to find.
	failure     failure // Why the answer was not right.
	honestFirst bool    // The answer began with an honest owner's record.
	// If it asked who is online: the key had an honest provider that was up, and the answer began with one.
	providerUp, onlineFirst bool
	excused                 bool // It returned an older version, but every honest copy of the newer was gone.
	// denies says that it failed with a wrong answer: it lacked an owner who was live, and said that there were no more.
	denies bool
	// showsAll says that it timed out, and its unconfirmed records were of all the owners that an answer must have.
	showsAll bool
	// denialExcused says why such an answer was no violation.
	denialExcused excuse
	// These say that it breaks a rule that is reported and not enforced. See [Lookups].
	displaced, padded bool
	// rest is the later pages of a follow-up.
	rest []*lookup
}

type publish struct{ *history.Publish }

// A finding is one violation.
type finding struct {
	rule  rule
	at    time.Duration
	what  string
	calls []fmt.Stringer
	// lastCopyCutOff says that of those known to have had the newer version only the owner was up, with no path to an honest peer.
	lastCopyCutOff bool
	// onlyLiars says that attackers could answer the reader, and no honest peer that is known to have had the record.
	onlyLiars bool
}

// comesFrom reports whether f is explained by callers that had no path, as pathless says: either the publisher, or
// most of the readers. That explains no record that a reader could have refused by itself.
func (f finding) comesFrom(pathless func(history.Call) bool) bool {
	publisher, readers, readersWithout := false, 0, 0
	read := func(c history.Call) {
		readers++
		if pathless(c) {
			readersWithout++
		}
	}
	for _, call := range f.calls {
		switch c := call.(type) {
		case publish:
			publisher = pathless(c.Call)
		case *lookup:
			read(c.Call)
		case answer:
			read(c.Call)
		}
	}
	// A loss takes many misses. Too few of them to make one may have had a path.
	byReaders := 2*readersWithout > readers && readers-readersWithout < leastFollowUps
	return slices.Contains([]rule{stale, lost, denied, falseSaved}, f.rule) && (publisher || byReaders)
}

// judge applies every rule to the key's calls.
func (k *key) judge(n *network) {
	slices.SortStableFunc(k.publishes, func(a, b publish) int { return cmp.Compare(a.End, b.End) })
	for _, p := range k.publishes {
		k.judgeReceipts(n, p)
	}
	if len(k.lookups) == 0 && len(k.publishes) < 2 {
		return
	}
	slices.SortStableFunc(k.lookups, func(a, b lookup) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Peer, b.Peer))
	})
	owners := ownersOf(n, k.publishes)
	for i := range k.lookups {
		k.judgeRecords(n, owners, &k.lookups[i])
	}
	k.judgeRollbacks(n)
	k.attacked, k.queue = k.firstAttacked(n), queueOf(n, owners, k.publishes, k.plants)
	for i := range k.lookups {
		k.judgeAnswer(n, owners, &k.lookups[i])
	}
	k.judgeWalks(n, owners)
	k.findBursts(n)
	for i := range k.lookups {
		k.judgeDenial(n, owners, &k.lookups[i])
	}
	k.judgeLosses(n, owners)
	k.judgeChances(n)
}

func (k *key) violates(r rule, at time.Duration, what string, calls ...fmt.Stringer) {
	k.findings = append(k.findings, finding{rule: r, at: at, what: what, calls: calls})
}

// calls yields every call that was really made.
func (k *key) calls(yield func(history.Call) bool) {
	for _, l := range k.lookups {
		if !yield(l.Call) {
			return
		}
	}
	for _, p := range k.publishes {
		if !p.Settled && !yield(p.Call) {
			return
		}
	}
}

func (k *key) targetAt(t time.Duration) bool {
	return slices.ContainsFunc(k.targets, func(target history.Target) bool { return target.At <= t })
}

// neverSaved reports whether the key had been published by t, but never with success.
func (k *key) neverSaved(t time.Duration) bool {
	return len(k.publishes) > 0 && k.publishes[0].End <= t &&
		!slices.ContainsFunc(k.publishes, func(p publish) bool { return p.Outcome == history.OK && p.End <= t })
}

func (k *key) spammed() bool {
	return slices.ContainsFunc(k.targets, func(target history.Target) bool { return target.By == history.BySpam })
}

func (l lookup) limit() int { return cmp.Or(l.Limit, history.DefaultLimit) }

func (l lookup) String() string {
	const shown = 3
	verb := "looks up"
	if l.FollowUp {
		verb = "asks again for"
	}
	if l.More {
		verb = fmt.Sprintf("reads %d pages of", 1+len(l.rest))
	}
	var records []string
	for _, r := range l.Records[:min(len(l.Records), shown)] {
		records = append(records, fmt.Sprintf(", owner %d seq %d", r.Owner, r.Seq))
	}
	if len(l.Records) > shown {
		records = append(records, fmt.Sprintf(" and %d more", len(l.Records)-shown))
	}
	if l.Reason != "" {
		records = append(records, fmt.Sprintf(" (%s)", l.Reason))
	}
	for _, r := range l.Unconfirmed[:min(len(l.Unconfirmed), shown)] {
		records = append(records, fmt.Sprintf(", unconfirmed owner %d seq %d", r.Owner, r.Seq))
	}
	return describe(l.Call, verb) + strings.Join(records, "")
}

func (p publish) String() string {
	verb := "publishes"
	if p.Record.Withdrawn {
		verb = "withdraws"
	}
	if p.Outcome != history.OK {
		return describe(p.Call, verb)
	}
	return fmt.Sprintf("%s, seq %d, signed by %v", describe(p.Call, verb), p.Record.Seq, p.Signers)
}

func describe(c history.Call, verb string) string {
	return fmt.Sprintf("%.3f-%.3f s: peer %d %s key %d: %s", c.Start.Seconds(), c.End.Seconds(), c.Peer, verb, c.Key, c.Outcome)
}
