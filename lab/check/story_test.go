package check

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// Every story is about one key, at point 0. Peers 1 to 99 are honest and have served for ever, and peer n is the nth
// closest to the key. Times are in seconds.
const (
	alice history.PeerID = 91 // She owns the record.
	bob   history.PeerID = 92 // He looks it up.
	carol history.PeerID = 93

	theKey history.KeyID = 7
)

const day = 86400

// A story is a history told line by line. Its methods return what they wrote, so that a test can change a detail.
type story struct {
	t     *testing.T
	run   history.Run
	peers map[history.PeerID]*history.Peer
	lines []history.Line
	// aboutMisses says that the story is about what else follows from misses. TestDenied has which of them are denied.
	aboutMisses bool
}

func tell(t *testing.T) *story {
	t.Parallel()
	s := &story{t: t, peers: map[history.PeerID]*history.Peer{}}
	s.run = history.Run{Scenario: "story", Mode: "sim", Until: at(3600), Replay: "tell it again"}
	for _, id := range peers(1, 99) {
		s.peers[id] = &history.Peer{ID: id, Position: uint64(id) << 32, Settled: true}
		s.add(history.Line{Peer: s.peers[id]})
	}
	return s
}

func at(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}

func peers(first, last history.PeerID) (ids []history.PeerID) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

// seq returns one of Alice's versions, good for a day.
func seq(n uint64) history.Record { return by(alice, n) }

func by(owner history.PeerID, n uint64) history.Record {
	return history.Record{Owner: owner, Seq: n, Expires: at(day), Digest: uint32(n)}
}

func expiring(r history.Record, when float64) history.Record {
	r.Expires = at(when)
	return r
}

func withdrawal(n uint64) history.Record {
	r := seq(n)
	r.Withdrawn = true
	return r
}

func (s *story) add(line history.Line) { s.lines = append(s.lines, line) }

// saved has r acknowledged at the given time, a second after it was sent, by the eight closest peers.
func (s *story) saved(when float64, r history.Record) *history.Publish {
	p := &history.Publish{Call: call(r.Owner, when-1, history.OK), Record: r, Signers: peers(1, 8)}
	s.add(history.Line{Publish: p})
	return p
}

func (s *story) notSaved(when float64, r history.Record) {
	p := s.saved(when, history.Record{Owner: r.Owner, Expires: r.Expires, Withdrawn: r.Withdrawn})
	p.Outcome, p.Signers = history.NotSaved, nil
}

// finds has a peer begin a lookup at the given time and get the records, or not-found, a second later.
func (s *story) finds(who history.PeerID, when float64, records ...history.Record) *history.Lookup {
	l := &history.Lookup{Call: call(who, when, history.OK), Records: records}
	if len(records) == 0 {
		l.Outcome = history.NotFound
	}
	s.add(history.Line{Lookup: l})
	return l
}

// keepsFinding is a lookup and the driver's six follow-ups, all with the same answer.
func (s *story) keepsFinding(when float64, records ...history.Record) (lookups []*history.Lookup) {
	s.aboutMisses = true
	for i, who := range peers(70, 76) {
		lookups = append(lookups, s.finds(who, when+10*float64(i), records...))
		lookups[i].FollowUp = i > 0
	}
	return lookups
}

func call(who history.PeerID, when float64, outcome history.Outcome) history.Call {
	return history.Call{Peer: who, Key: theKey, Start: at(when), End: at(when + 1), Outcome: outcome}
}

// providers has peers 1 to n each save a record at 10 s, and returns the records.
func (s *story) providers(n history.PeerID) (records []history.Record) {
	for _, owner := range peers(1, n) {
		records = append(records, s.saved(10, by(owner, 1)).Record)
	}
	return records
}

// decoys returns valid records of n attackers, and then any others.
func (s *story) decoys(n history.PeerID, others ...history.Record) (page []history.Record) {
	for id := 200 - n; id < 200; id++ {
		// The last is the only one in the key's home.
		s.add(history.Line{Peer: &history.Peer{ID: id, Attacker: true, Position: uint64(199-id) << 40}})
		page = append(page, by(id, 1))
	}
	return append(page, others...)
}

// attackersAround adds to the one decoy in the key's home, so that there are n.
func (s *story) attackersAround(n history.PeerID) {
	for _, id := range peers(101, 99+n) {
		s.add(history.Line{Peer: &history.Peer{ID: id, Attacker: true}})
	}
}

// planted is decoys for records that were stored on the honest holders at the given time.
func (s *story) planted(when float64, n history.PeerID, others ...history.Record) []history.Record {
	s.add(history.Line{Plant: &history.Plant{At: at(when), Owners: peers(200-n, 199)}})
	return s.decoys(n, others...)
}

// queue has peers 1 to n each save a record, two seconds apart from 2 s on, and returns the records.
func (s *story) queue(n history.PeerID) (records []history.Record) {
	for _, owner := range peers(1, n) {
		records = append(records, s.saved(2*float64(owner), by(owner, 1)).Record)
	}
	return records
}

// walks has each of the follow-ups among lookups go on to further pages, which it returns.
func (s *story) walks(lookups []*history.Lookup, records ...history.Record) (later []*history.Lookup) {
	for _, first := range lookups[1:] {
		last := first
		for page := range slices.Chunk(records, history.DefaultLimit) {
			next := s.finds(first.Peer, last.End.Seconds(), page...)
			last.More, next.FollowUp, next.Page, next.Began = true, true, last.Page+1, first.Start
			last, later = next, append(later, next)
		}
	}
	return later
}

func (s *story) change(kind history.ChangeKind, when float64, ids ...history.PeerID) {
	for _, id := range ids {
		s.add(history.Line{Change: &history.Change{Peer: id, At: at(when), Kind: kind}})
	}
}

// restarts stops the peers and has them serving again a second later. An old disk is as it was at 50 s.
func (s *story) restarts(when float64, disk history.Disk, ids ...history.PeerID) {
	s.change(history.Stopped, when, ids...)
	for _, id := range ids {
		s.add(history.Line{Change: &history.Change{Peer: id, At: at(when + 1), Kind: history.Started, Disk: disk, DiskAsOf: at(50)}})
	}
	s.change(history.Serving, when+1, ids...)
}

// fault lasts for good if until is 0.
func (s *story) fault(kind history.FaultKind, from, until float64, side ...history.PeerID) *history.Fault {
	f := &history.Fault{Kind: kind, At: at(from), Until: cmp.Or(at(until), history.Forever), Side: side}
	s.add(history.Line{Fault: f})
	return f
}

// throttle slows every peer from 90 s to 300 s.
func (s *story) throttle(packetsPerSecond float64) {
	s.fault(history.Throttle, 90, 300, peers(1, 99)...).PacketsPerSecond = packetsPerSecond
}

func (s *story) target(by string, from float64) {
	s.add(history.Line{Target: &history.Target{Key: theKey, By: by, At: at(from)}})
}

func (s *story) attackers(ids ...history.PeerID) {
	for _, id := range ids {
		s.peers[id].Attacker = true
	}
}

var end = history.Line{End: &history.End{}}

func write(t testing.TB, run history.Run, lines ...history.Line) (dir string) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "out")
	w, err := history.Create(dir, run)
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range lines {
		w.Write(line)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return dir
}

// breaks judges the story, and fails the test unless it has just these violations.
func (s *story) breaks(want Violations) *Report {
	s.t.Helper()
	report, err := Judge(write(s.t, s.run, append(s.lines, end)...))
	if err != nil {
		s.t.Fatal(err)
	}
	if s.aboutMisses {
		want.Denied = report.Violations.Denied
	}
	if report.Violations != want {
		var evidence []string
		for _, e := range report.Evidence {
			evidence = append(append(evidence, e.What), e.Calls...)
		}
		s.t.Errorf("violations are %+v, want %+v\n%s", report.Violations, want, strings.Join(evidence, "\n"))
	}
	if want != (Violations{}) && (report.Passed || len(report.Evidence) == 0) {
		s.t.Error("a run with violations must fail, and show why")
	}
	return report
}

func (s *story) breaksNothing() *Report {
	s.t.Helper()
	return s.breaks(Violations{})
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}
