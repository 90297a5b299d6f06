package calls

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// A play stands in for the nodes of a run with one pointer. What they return is really signed, and goes through the
// scribe to the checker. Times are in seconds.
type play struct {
	Scribe
	t     *testing.T
	owner plan.PeerID
	lines []history.Line
}

const thePointer plan.KeyID = 0

func newPlay(t *testing.T) *play {
	const text = "duration = '1h'\nnetwork.nodes = 30\nrecords.ttl = '1000s'\nload.pointers_per_second = 0.01"
	s, err := scenario.Parse(scenario.Source{Path: "play.toml", Text: text})
	if err != nil {
		t.Fatal(err)
	}
	p := &play{t: t, Scribe: Scribe{Plan: plan.New(s)}}
	p.PublicKey = func(id plan.PeerID) identity.Key { return p.Plan.Secret(id).Key() }
	ids := map[[32]byte]plan.PeerID{}
	for id := range plan.PeerID(len(p.Plan.Peers)) {
		ids[p.PublicKey(id)] = id
	}
	p.Verifier = check.Verifier{Epoch: time.Unix(1.8e9, 0), PeerOf: func(key [32]byte) plan.PeerID { return ids[key] }}
	pointer, _ := p.Plan.PointerOf(thePointer)
	p.owner, p.lines = pointer.Owner, slices.Collect(p.Plan.Lines())
	return p
}

func (p *play) key() record.Key { return p.Plan.RecordKey(thePointer, p.PublicKey) }

func (p *play) setAt(at int) plan.Step {
	return plan.Step{At: time.Duration(at) * time.Second, Do: plan.Publish, Peer: p.owner, Key: thePointer}
}

func (p *play) valueAt(at int) string { return plan.ValueOf(p.setAt(at)) }

// sign has the owner sign a value at a time, which is also its number.
func (p *play) sign(key record.Key, at int, value string) record.Record {
	issued := p.Verifier.Epoch.Add(time.Duration(at) * time.Second)
	expires := issued.Add(p.Plan.Scenario.Records.TTL)
	r, err := record.Draft{
		Key: key, Owner: p.PublicKey(p.owner), Seq: record.SeqAt(issued), Expires: expires, Keep: expires,
		Addresses: record.Pieces(value),
	}.Sign(p.Verifier.Network, identity.NewKeyring(p.Plan.Secret(p.owner)))
	if err != nil {
		p.t.Fatal(err)
	}
	return r
}

// set has the value of a time saved, as it should be.
func (p *play) set(at int) record.Record {
	r := p.sign(p.key(), at, p.valueAt(at))
	p.acknowledge(at, r, 8)
	return r
}

// acknowledge answers the set of a time with r, and with receipts of the closest peers.
func (p *play) acknowledge(at int, r record.Record, receipts int) {
	var peers []plan.PeerID
	for id := range plan.PeerID(len(p.Plan.Peers)) {
		peers = append(peers, id)
	}
	point := p.key().Point(p.Verifier.Network, 0)
	slices.SortFunc(peers, func(a, b plan.PeerID) int {
		return cmp.Compare(point.To(p.Plan.Peers[a].Position), point.To(p.Plan.Peers[b].Position))
	})
	a := showing(r)
	for _, id := range peers[:receipts] {
		key, signature := p.PublicKey(id), r.Acknowledge(p.Verifier.Network, identity.NewKeyring(p.Plan.Secret(id)))
		a.Receipts = append(a.Receipts, check.Receipt{Peer: key[:], Signature: signature[:]})
	}
	p.answer(p.setAt(at), a)
}

// get has the nth reader look the pointer up. All but the first two do so as follow-ups.
func (p *play) get(n plan.PeerID, at int, a Answer) {
	reader := (p.owner + n) % plan.PeerID(len(p.Plan.Peers))
	p.answer(plan.Step{At: time.Duration(at) * time.Second, Do: plan.Lookup, Peer: reader, Key: thePointer, FollowUp: n > 2}, a)
}

func (p *play) answer(step plan.Step, a Answer) {
	a.End = step.At + time.Second
	p.lines = append(p.lines, p.Line(step, a))
}

func showing(r record.Record) Answer {
	return Answer{Outcome: history.OK, Records: [][]byte{[]byte(r.Signed())}, Value: r.Value()}
}

func (p *play) judge() *check.Report {
	dir := p.t.TempDir()
	w, err := history.Create(dir, p.Plan.Run("sim", "", "", p.Verifier.Epoch))
	if err != nil {
		p.t.Fatal(err)
	}
	for _, line := range append(p.lines, history.Line{End: &history.End{}}) {
		w.Write(line)
	}
	if err := w.Close(); err != nil {
		p.t.Fatal(err)
	}
	report, err := check.Judge(dir)
	if err != nil {
		p.t.Fatal(err)
	}
	return report
}

func TestTheCheckerHoldsPointersToEachPromise(t *testing.T) {
	// Before each case the pointer is set at 10 s and at 100 s, and the first reader gets the second value at 110 s.
	for name, c := range map[string]struct {
		then func(p *play, first, second record.Record)
		want check.Violations
	}{
		"the old value within a minute, and then a renewal": {func(p *play, first, second record.Record) {
			p.get(2, 150, showing(first))
			p.get(2, 600, showing(p.sign(p.key(), 590, second.Value())))
		}, check.Violations{}},
		"a value shown that is not the signed one": {func(p *play, first, second record.Record) {
			a := showing(second)
			a.Value = first.Value()
			p.get(2, 120, a)
		}, check.Violations{Forged: 1, Denied: 1}},
		"a value changed under the signature": {func(p *play, _, second record.Record) {
			changed, _ := record.Parse(string(bytes.Replace([]byte(second.Signed()), []byte("set"), []byte("bet"), 1)))
			p.get(2, 120, showing(changed))
		}, check.Violations{Forged: 1, Denied: 1}},
		"the pointer of another label": {func(p *play, _, second record.Record) {
			p.get(2, 120, showing(p.sign(record.PointerOf(second.Owner(), "other"), 115, second.Value())))
		}, check.Violations{Forged: 1, Denied: 1}},
		"a value that nobody set": {func(p *play, _, second record.Record) {
			p.get(2, 120, showing(p.sign(p.key(), 115, second.Value()[:5])))
		}, check.Violations{Forged: 1, Denied: 1}},
		"a value after its lifetime": {func(p *play, _, second record.Record) {
			p.get(2, 1100, showing(second))
		}, check.Violations{Expired: 1}},
		"a reader that goes back": {func(p *play, first, _ record.Record) {
			p.get(1, 120, showing(first))
		}, check.Violations{Rollback: 1}},
		"an owner that signs its old value under a new number": {func(p *play, first, _ record.Record) {
			p.get(2, 300, showing(p.sign(p.key(), 290, first.Value())))
		}, check.Violations{Rollback: 1}},
		"the old value after a minute": {func(p *play, first, _ record.Record) {
			p.get(2, 162, showing(first))
		}, check.Violations{Stale: 1}},
		"not found for a minute": {func(p *play, _, _ record.Record) {
			for n := range plan.PeerID(7) {
				p.get(2+n, 200+10*int(n), Answer{Outcome: history.NotFound})
			}
		}, check.Violations{Lost: 1, Denied: 7}},
		"saved with seven receipts": {func(p *play, _, _ record.Record) {
			p.acknowledge(200, p.sign(p.key(), 200, p.valueAt(200)), 7)
		}, check.Violations{FalseSaved: 1}},
		"saved with another value than was set": {func(p *play, _, second record.Record) {
			p.acknowledge(200, p.sign(p.key(), 200, second.Value()), 8)
		}, check.Violations{FalseSaved: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlay(t)
			first, second := p.set(10), p.set(100)
			p.get(1, 110, showing(second))
			c.then(p, first, second)
			if r := p.judge(); r.Violations != c.want || r.Pointers.Count == 0 {
				t.Errorf("%+v in %d lookups of pointers, want %+v\n%v", r.Violations, r.Pointers.Count, c.want, r.Evidence)
			}
		})
	}
}

func TestTheCheckerReadsValuesOfEveryLength(t *testing.T) {
	p := newPlay(t)
	// Pieces that end alike are written shorter.
	text := string(bytes.Repeat([]byte("ab"), record.MaxValue/2))
	for length := range record.MaxValue + 1 {
		r := p.Verifier.Record(p.key().Append(nil), []byte(p.sign(p.key(), 1, text[:length]).Signed()))
		if r.Forged || r.Value != history.ValueDigest(text[:length]) {
			t.Fatalf("a value of %d bytes is read as %+v", length, r)
		}
	}
}
