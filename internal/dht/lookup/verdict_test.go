package lookup

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// answers says what each letter of a story stands for: the latest answer of one member.
var answers = map[rune]Peer{
	'R': {Step: Step{Outcome: Held}, Replica: true, hasPage: true},                 // a replica with the record
	'r': {Step: Step{Outcome: Routed}, Replica: true},                              // a replica without it
	'L': {Step: Step{Outcome: Held}, Replica: true, hasPage: true},                 // a known liar
	'u': {Step: Step{Outcome: Routed}, Replica: true, Unsure: true},                // one that may lack records
	'o': {Step: Step{Outcome: Held}, Replica: true, hasPage: true, outdated: true}, // one that was away
	'a': {Step: Step{Outcome: Held}, Replica: true, hasPage: true},                 // one that awaits the last member
	'n': {Step: Step{Outcome: Routed}, Replica: true},                              // one that only needs it
	'c': {Step: Step{Outcome: Routed}, filling: true},                              // catching up
	'C': {Step: Step{Outcome: Held}, filling: true, hasPage: true},                 // catching up, with the record
	'b': {Step: Step{Outcome: Refused}, busy: true},                                // busy
	'.': {Step: Step{Outcome: Waiting}, listed: true},                              // silent
}

// A story is what a reader with a mature list has heard, by the time that nobody is left to wait for.
type story struct {
	// members has a letter for each of the replica set, the closest first.
	members string
	// size is the network's, if not 100,000.
	size float64
	// polls is the share of polls that are answered, if not 0.85.
	polls float64
	// retried says that all the rounds are over, and that the probes have answered as the polls do.
	retried bool
	// outnumbered says that its roll call has failed. Otherwise that has passed.
	outnumbered bool
	adjust      func(*evidence)
}

func (s story) evidence() *evidence {
	networkSize, rate := orElse(s.size, size), orElse(s.polls, 0.85)
	ball := keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize, networkSize)}
	began := time.Unix(1e9, 0)
	e := &evidence{
		goal: Read, enough: true, majority: min(Quorum, int(networkSize/2+1)), listed: ball,
		replicaSet: replicaSet{home: ball, reach: ball.Radius, subnetLimit: 3},
		sample: sample{
			trail: new(trail), size: networkSize, ofAge: true, began: began, now: began.Add(patience),
			polls: polls{
				response: rate, alive: rate, steady: rate, latest: rate, made: rpc.Samples, prompt: rate >= threat.Plenty,
			},
		},
	}
	for i, letter := range s.members {
		p := answers[letter]
		p.Contact.Position = point ^ keyspace.Point(ball.Radius/32*keyspace.Distance(i+1))
		p.Contact.Key[0], p.Contact.Addr = byte(i), netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i), 0, 1}), 1)
		p.By, p.Asked, p.Tries, p.timedOut, p.namers = -1, began, 1, patience, 1
		p.toldAll = p.Outcome.Answered()
		e.members = append(e.members, &p)
	}
	last := &source{Peer: e.members[len(e.members)-1]}
	for i, p := range e.members {
		switch s.members[i] {
		case 'L':
			e.liars = append(e.liars, p.Contact.Position)
		case 'a':
			p.awaits = []*source{last}
			fallthrough
		case 'n':
			p.needs, last.namers, e.sources = []*source{last}, append(last.namers, p), []*source{last}
		}
	}
	e.trail.steps = append(e.trail.steps, e.members...)
	e.roll = attendance{ready: true, stage: passed}
	if s.outnumbered {
		e.roll.stage = failed
	}
	if s.retried {
		e.retry(rate)
	}
	if s.adjust != nil {
		s.adjust(e)
	}
	return e
}

// retry adds what the rounds of a lookup bring if the silent stay so, and the given share of the others answer.
func (e *evidence) retry(rate float64) {
	const probes = 40
	e.round, e.now = minRounds+1, e.began.Add(rpc.ReplyWait+patience)
	for _, p := range e.members {
		p.Tries = sureMisses
	}
	for i := range int(min(probes, max(e.size-membership.HomeSize, 0))) {
		p := &Peer{Step: Step{Outcome: Waiting, By: -1, Asked: e.began}, pinged: true}
		p.Contact.Position = ^point + keyspace.Point(i)
		if float64(i) < rate*probes {
			p.Outcome = Routed
		}
		e.trail.probes, e.trail.steps = append(e.trail.probes, p), append(e.trail.steps, p)
	}
	for _, p := range e.members {
		p.pinged = true
	}
}

func orElse(value, usual float64) float64 {
	if value == 0 {
		return usual
	}
	return value
}

// of returns n of each letter in turn.
func of(pairs ...any) (members string) {
	for i := 0; i < len(pairs); i += 2 {
		members += strings.Repeat(pairs[i+1].(string), pairs[i].(int))
	}
	return members
}

// An outcome is what the caller is told.
type outcome string

const (
	whole       outcome = "whole"
	incomplete  outcome = "partial"
	unconfirmed outcome = "unconfirmed at once"
	open        outcome = "open"
)

func outcomeOf(v Verdict) (outcome, Reason) {
	switch {
	case v.awaits != nothing:
		return open, v.Unsettled
	case !v.Settled():
		return unconfirmed, v.Unsettled
	case v.Partial != NoReason:
		return incomplete, v.Partial
	}
	return whole, NoReason
}

type verdictCase struct {
	story  story
	want   outcome
	reason Reason
}

func expectVerdicts(t *testing.T, cases map[string]verdictCase) {
	t.Helper()
	for name, c := range cases {
		if got, reason := outcomeOf(judge(c.story.evidence())); got != c.want || reason != c.reason {
			t.Errorf("%s: the verdict is %s (%v), and should be %s (%v)", name, got, reason, c.want, c.reason)
		}
	}
}

func seeing(v view.View) func(*evidence) { return func(e *evidence) { e.view = v } }

// justStarted gives a reader the polls of a time when most members were still starting.
func justStarted(e *evidence) {
	e.polls.response, e.polls.latest, e.polls.prompt, e.polls.warned = 0.25, 0.25, false, true
	e.trail.probes = append(e.trail.probes, e.members...)
}

func TestMostOfASmallNetworkOutweighsThePolls(t *testing.T) {
	t.Parallel()
	back := func(members string, adjust func(*evidence)) story {
		return story{members: members, size: 20, polls: 1, retried: true, outnumbered: true, adjust: func(e *evidence) {
			justStarted(e)
			adjust(e)
		}}
	}
	most, same := of(12, "R", 8, "."), func(*evidence) {}
	late := func(e *evidence) { e.members[0].RoundTrip, e.members[1].RoundTrip = 2*LateAnswer, 2*LateAnswer }
	expectVerdicts(t, map[string]verdictCase{
		"most are back":                   {back(most, same), incomplete, NetworkSplit},
		"placed IDs are most of the size": {back(of(11, "R", 20, "."), same), open, HoldersSilent},
		"half are back":                   {back(of(10, "R", 10, "."), same), open, HoldersSilent},
		"only half are in time":           {back(most, late), open, HoldersSilent},
		"the reader is strained":          {back(most, func(e *evidence) { e.polls.strained = true }), open, Overloaded},
		"its list is young":               {back(most, func(e *evidence) { e.ofAge = false }), open, HoldersSilent},
	})
}

func TestFullHoldersDenyNothingWhileAllItsSignersMayBeUnheard(t *testing.T) {
	t.Parallel()
	full := func(e *evidence) {
		for _, p := range e.members {
			p.outgrown = p.Replica
		}
	}
	eight, seven := of(16, "r", 8, "."), of(17, "r", 7, ".")
	expectVerdicts(t, map[string]verdictCase{
		"eight are unheard": {story{members: eight, retried: true, adjust: full}, incomplete, HoldersSilent},
		"seven are unheard": {story{members: seven, retried: true, adjust: full}, whole, NoReason},
		"the rest had room": {story{members: eight, retried: true}, whole, NoReason},
	})
}

var ordinaryCases = map[string]verdictCase{
	"all answer":            {story{members: of(24, "R")}, whole, NoReason},
	"an ordinary day":       {story{members: of(20, "r", 4, ".")}, whole, NoReason},
	"no quorum yet":         {story{members: of(12, "R", 12, ".")}, open, HoldersSilent},
	"a quorum is busy":      {story{members: of(9, "R", 15, "b"), retried: true}, open, Overloaded},
	"only known liars":      {story{members: of(14, "L", 10, "."), retried: true}, open, HoldersSilent},
	"all are catching up":   {story{members: of(24, "C"), retried: true}, open, HoldersCatchingUp},
	"most may lack records": {story{members: of(13, "u", 11, "R")}, incomplete, HoldersCatchingUp},
	"a few say so":          {story{members: of(5, "u", 19, "r")}, whole, NoReason},
	"a needed source is silent": {
		story{members: of(23, "n", 1, "."), retried: true}, incomplete, HoldersSilent,
	},
	"a needed source is busy": {
		story{members: of(23, "n", 1, "b"), retried: true}, incomplete, Overloaded,
	},
	"a few are catching up, and the rest are silent": {story{members: of(2, "c", 1, "r", 21, ".")}, open, HoldersSilent},
	"only those catching up have the record": {
		story{members: of(3, "C", 21, "u")}, unconfirmed, HoldersCatchingUp,
	},
	"Sybils say that they were away": {story{members: of(21, "o", 3, "R")}, whole, NoReason},
	"nearly all were away":           {story{members: of(22, "o", 2, "R")}, unconfirmed, HoldersCatchingUp},
	"most were away, as the reader was": {
		story{members: of(16, "o", 8, "R"), adjust: seeing(view.View{Returning: true})}, whole, NoReason,
	},
	"Sybils vouch for old disks": {
		story{members: of(17, "o", 7, "R"), adjust: seeing(view.View{Returning: true})}, unconfirmed, HoldersCatchingUp,
	},
	"a refused clock": {
		story{members: of(5, "R", 19, "."), adjust: seeing(view.View{Link: view.Shunned})}, unconfirmed, WrongClock,
	},
	"a newcomer that may yet be proven": {
		story{members: of(24, "R"), adjust: seeing(view.View{Trust: view.Unproven})}, open, UnverifiedNetwork,
	},
	"a newcomer that is stuck": {
		story{members: of(24, "R"), adjust: seeing(view.View{Trust: view.Stuck})}, unconfirmed, UnverifiedNetwork,
	},
	"only the peer itself, whose link may be down": {
		story{members: of(1, "R", 23, "."), retried: true, adjust: func(e *evidence) {
			e.self, e.isCutOff = e.members[0].Contact.Position, true
		}}, open, NoPeers,
	},
	"a Sybil cluster, which leaves it to the salted replicas": {
		story{members: of(3, "c", 21, "."), adjust: func(e *evidence) { e.crowded = true }}, unconfirmed, SybilCluster,
	},
}

// Each pair is two histories that send the reader the same packets, so one verdict has to serve both.
var pairs = map[string]verdictCase{
	// A: nine are back on old disks. The tenth has an update and is paused, or it has none and has left for good.
	"A, while the tenth may answer": {story{members: of(9, "a", 1, "."), size: 10}, open, HoldersCatchingUp},
	"A, while it is silent": {
		story{members: of(9, "a", 1, "."), size: 10, retried: true}, unconfirmed, HoldersCatchingUp,
	},
	"A, if it has long been gone": {
		story{members: of(9, "a", 1, "."), size: 10, adjust: func(e *evidence) { e.members[9].wasGone = true }},
		unconfirmed, HoldersCatchingUp,
	},
	"A, once it has answered": {story{members: of(9, "a", 1, "R"), size: 10}, whole, NoReason},
	"A, once it has lapsed":   {story{members: of(9, "R"), size: 9}, whole, NoReason},

	// B: those who answer are liars beside unheard holders, or the only survivors. One survivor must be enough.
	"B, before the retries":      {story{members: of(1, "R", 23, ".")}, open, HoldersSilent},
	"B, with one":                {story{members: of(1, "R", 23, "."), retried: true}, incomplete, HoldersSilent},
	"B, with ten":                {story{members: of(10, "r", 14, "."), retried: true}, incomplete, HoldersSilent},
	"B, with eleven, the limit":  {story{members: of(11, "r", 13, "."), retried: true}, whole, NoReason},
	"B, while others are silent": {story{members: of(5, "R", 19, "."), retried: true, adjust: stall}, open, HoldersSilent},

	// C: a record's only holder is back and has reached nobody yet, or it never comes back.
	"C, where it has lapsed":        {story{members: of(24, "r")}, whole, NoReason},
	"C, once the others know of it": {story{members: of(23, "n", 1, ".")}, open, HoldersSilent},

	// D: a founder is on a disk image of its first day, or never had a member. A copied folder can be told apart.
	"D, on an image": {story{members: "r", size: 1}, whole, NoReason},
	"D, on a copy, with a newcomer": {
		story{members: "Rr", size: 2, adjust: seeing(view.View{Lost: true})}, incomplete, HoldersLost,
	},

	// E: members are cut off, or were killed. Records settle without them, and "not found" does not.
	"E, if enough answer the roll":      {story{members: of(14, "r", 10, "."), polls: 0.57}, whole, NoReason},
	"E, if too few do":                  {story{members: of(14, "r", 10, "."), polls: 0.57, outnumbered: true}, incomplete, NetworkSplit},
	"E, though all the replicas answer": {story{members: of(24, "r"), outnumbered: true}, incomplete, NetworkSplit},
	"E, until the roll is called":       {story{members: of(24, "r"), adjust: at(uncalled)}, incomplete, NetworkSplit},
	"E, until the silent have been asked after that": {
		story{members: of(16, "r", 8, "."), adjust: at(recalling)}, incomplete, NetworkSplit,
	},
}

func at(s stage) func(*evidence) { return func(e *evidence) { e.roll.stage = s } }

// stall has the probes fall silent, before the polls have shown that anyone is gone.
func stall(e *evidence) {
	for _, p := range e.trail.probes[8:] {
		p.Outcome = Waiting
	}
}

func TestTheVerdictOnEachKindOfAnswer(t *testing.T) { expectVerdicts(t, ordinaryCases) }

func TestTheVerdictOnHistoriesThatLookAlike(t *testing.T) { expectVerdicts(t, pairs) }

// Once the silent have had their tries and a slow reply's time, only an answer changes a verdict.
func TestTimeAloneSettlesNothing(t *testing.T) {
	for _, cases := range []map[string]verdictCase{ordinaryCases, pairs} {
		for name, c := range cases {
			c.story.retried = true
			e := c.story.evidence()
			before := judge(e)
			e.now, e.overdue = e.now.Add(time.Hour), true
			if after := judge(e); after != before {
				t.Errorf("%s: the verdict went from %+v to %+v", name, before, after)
			}
		}
	}
}

func TestAVerdictChangesNothing(t *testing.T) {
	for name, c := range pairs {
		e := c.story.evidence()
		judge(e)
		if !reflect.DeepEqual(e, c.story.evidence()) {
			t.Errorf("%s: the evidence has changed", name)
		}
	}
}

// So a verdict cannot read a timer, or call anything.
func TestEvidenceIsPlainData(t *testing.T) {
	seen := map[reflect.Type]bool{reflect.TypeFor[time.Time](): true, reflect.TypeFor[netip.Addr](): true}
	var check func(path string, of reflect.Type)
	check = func(path string, of reflect.Type) {
		if seen[of] {
			return
		}
		seen[of] = true
		switch of.Kind() {
		case reflect.Func, reflect.Interface, reflect.Chan, reflect.Map:
			t.Errorf("%s is a %v", path, of.Kind())
		case reflect.Pointer, reflect.Slice, reflect.Array:
			check(path, of.Elem())
		case reflect.Struct:
			for field := range of.Fields() {
				check(path+"."+field.Name, field.Type)
			}
		}
	}
	check("evidence", reflect.TypeFor[evidence]())
}
