package calls

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/meter"
	"github.com/lanternway/lanternway/lab/plan"
)

// A signedKey is how a signed record begins: with its kind and its hash.
type signedKey [33]byte

// A Library follows the batches of one owner, and writes a line for each of their keys.
// It is not safe for concurrent use.
type Library struct {
	scribe      *Scribe
	write       func(history.Line)
	batches     []*batch
	calledSaved map[plan.KeyID]bool
}

// A batch is an Entrust or a Recall that has keys yet to be saved.
type batch struct {
	step      plan.Step
	pending   map[signedKey]plan.KeyID
	sent      history.Cost
	addresses meter.Peak
}

// NewLibrary returns the Library of an owner that has no batch yet.
func (s *Scribe) NewLibrary(write func(history.Line)) *Library {
	return &Library{scribe: s, write: write, calledSaved: map[plan.KeyID]bool{}}
}

// Begin takes an Entrust or a Recall step. It ends any earlier batch of the same keys.
func (l *Library) Begin(step plan.Step) {
	for _, earlier := range slices.Clone(l.batches) {
		if earlier.step.Key == step.Key {
			l.giveUp(earlier, step.At)
		}
	}
	b := &batch{step: step, pending: map[signedKey]plan.KeyID{}}
	for i := range plan.KeyID(l.scribe.Plan.Events[step.Index].Keys) {
		b.pending[l.signedKey(step.Key+i)] = step.Key + i
		if i < plan.Watched {
			// The load looks these up, and asking for them may end what stood before.
			l.write(l.line(b, step.Key+i, Answer{End: step.At, Outcome: history.NotSaved}))
		}
	}
	l.batches = append(l.batches, b)
}

// Saved takes a version that the owner has got saved, whether or not it is of a batch.
func (l *Library) Saved(at time.Duration, signed []byte, receipts []check.Receipt) {
	key := signedKey(signed)
	for _, b := range l.batches {
		id, pending := b.pending[key]
		if !pending {
			continue
		}
		line := l.line(b, id, Answer{End: at, Outcome: history.OK, Records: [][]byte{signed}, Receipts: receipts})
		if line.Publish.Record.Withdrawn == (b.step.Do == plan.Recall) {
			line.Publish.Batch = true
			l.write(line)
			l.strike(b, key, at)
		}
		return
	}
}

// Replaced takes a call that takes the place of whatever the owner was entrusted with under its key.
func (l *Library) Replaced(call plan.Step) {
	for _, b := range slices.Clone(l.batches) {
		l.strike(b, l.signedKey(call.Key), call.At)
	}
}

// Sent takes something that the owner has sent.
func (l *Library) Sent(c history.Cost) {
	for _, b := range l.batches {
		b.sent.Packets += c.Packets
		b.sent.Bytes += c.Bytes
	}
}

// Exchanged takes the remote address of a packet to or from the owner.
func (l *Library) Exchanged(with netip.AddrPort, at time.Duration) {
	for _, b := range l.batches {
		b.addresses.Note(with, at)
	}
}

// Pending returns the keys for which no receipts have come, of batches to withdraw or of batches to publish.
func (l *Library) Pending(withdrawn bool) (keys []plan.KeyID) {
	for _, b := range l.batches {
		if withdrawn == (b.step.Do == plan.Recall) {
			keys = slices.AppendSeq(keys, maps.Values(b.pending))
		}
	}
	return keys
}

// CalledSaved notes that the owner shows a key as saved. Unless receipts for it come, it is unproven.
func (l *Library) CalledSaved(key plan.KeyID) { l.calledSaved[key] = true }

// End gives up all keys for which no receipts have come.
func (l *Library) End(at time.Duration) {
	for len(l.batches) > 0 {
		l.giveUp(l.batches[0], at)
	}
}

func (l *Library) strike(b *batch, key signedKey, at time.Duration) {
	delete(b.pending, key)
	if len(b.pending) == 0 {
		l.giveUp(b, at)
	}
}

// giveUp ends a batch. Any keys that are left are not saved.
func (l *Library) giveUp(b *batch, at time.Duration) {
	for _, id := range slices.Sorted(maps.Values(b.pending)) {
		line := l.line(b, id, Answer{End: at, Outcome: history.NotSaved})
		line.Publish.Batch, line.Publish.Unproven = true, l.calledSaved[id]
		l.write(line)
	}
	if b.step.Do == plan.Entrust {
		l.write(history.Line{Import: &history.Import{
			Peer: b.step.Peer, From: b.step.At, Until: at, Sent: b.sent, MostAddresses: b.addresses.Most,
		}})
	}
	l.batches = slices.DeleteFunc(l.batches, func(other *batch) bool { return other == b })
}

func (l *Library) line(b *batch, key plan.KeyID, a Answer) history.Line {
	step := plan.Step{At: b.step.At, Peer: b.step.Peer, Key: key, Do: plan.Publish}
	if b.step.Do == plan.Recall {
		step.Do = plan.Withdraw
	}
	line := l.scribe.Line(step, a)
	line.Publish.Settled = true
	return line
}

func (l *Library) signedKey(id plan.KeyID) signedKey {
	return signedKey(l.scribe.Plan.RecordKey(id, l.scribe.PublicKey).Append(nil))
}
