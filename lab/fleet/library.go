//go:build linux

package fleet

import (
	"bufio"
	"encoding/json"
	"io"
	"math"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/plan"
)

// A library follows a member's batches through the file of receipts that its node writes.
type library struct {
	mu sync.Mutex
	*calls.Library

	// reading is held while the file is read, and offset is how far it has been.
	reading sync.Mutex
	offset  int64
}

func (m *member) receiptsFile() string { return string(m.disk) + ".receipts" }

// openLibraries prepares the members that will be given batches, before any is started.
func (f *fleet) openLibraries() {
	for _, step := range f.steps {
		m := f.members[step.Peer]
		if step.Do != plan.Entrust || m.library != nil {
			continue
		}
		m.library = &library{Library: f.scribe.NewLibrary(f.record)}
		f.work.Go(func() {
			for f.sleepUntil(max(f.now(), step.At) + time.Second) {
				m.followLibrary()
			}
		})
	}
}

// entrust hands the node the keys of a batch.
func (m *member) entrust(step plan.Step) {
	f, settled := m.f, m.settled
	batch := api.Batch{Withdraw: step.Do == plan.Recall}
	if rules := f.Scenario.Records; !batch.Withdraw {
		batch.Offer = api.Offer{TTLSeconds: new(rules.TTL.Seconds()), Renew: new(!rules.OwnersLeave)}
	}
	ids := make([]plan.KeyID, f.Events[step.Index].Keys)
	for i := range ids {
		ids[i] = step.Key + plan.KeyID(i)
	}
	f.work.Go(func() {
		<-settled
		m.followLibrary()
		m.library.locked(func() { m.library.Begin(step) })
		l := m.life.Load()
		if l == nil {
			return
		}
		for part := range slices.Chunk(ids, api.MaxBatch) {
			batch.Keys = f.publicKeys(part)
			if _, err := m.api.Entrust(l.ctx, batch); err != nil {
				f.log.Warn("a batch was refused", "peer", m.id, "from_key", part[0], "error", err)
			}
		}
	})
}

func (f *fleet) publicKeys(ids []plan.KeyID) (keys []lanternway.Key) {
	for _, id := range ids {
		key, err := lanternway.KeyFromMultihash(f.Multihash(id))
		f.must(err)
		keys = append(keys, key)
	}
	return keys
}

// followLibrary takes in what the node has sent and saved since it was last called.
func (m *member) followLibrary() {
	if l := m.awake(); l != nil {
		m.read(l, patience)
	}
	lib := m.library
	lib.reading.Lock()
	defer lib.reading.Unlock()
	file, err := os.Open(m.receiptsFile())
	if err != nil {
		return // The node has never run.
	}
	defer file.Close()
	lines := bufio.NewReader(io.NewSectionReader(file, lib.offset, math.MaxInt64-lib.offset))
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return // The rest of the line is yet to be written.
		}
		lib.offset += int64(len(line))
		var proof api.Proof
		if err := json.Unmarshal(line, &proof); err != nil {
			continue // A kill has torn it. Its key will count as unproven.
		}
		var receipts []check.Receipt
		for _, r := range proof.Receipts {
			receipts = append(receipts, check.Receipt{Peer: r.Peer[:], Signature: r.Signature, Lot: r.Lot})
		}
		lib.locked(func() { lib.Saved(proof.At.Sub(m.f.run.Epoch).Round(time.Millisecond), proof.Signed, receipts) })
	}
}

// closeLibraries gives up the keys that are not saved at the end of the run.
func (f *fleet) closeLibraries() {
	for _, m := range f.members {
		if m.library == nil {
			continue
		}
		m.askWhatIsSaved(false)
		m.askWhatIsSaved(true)
		f.sleepUntil(f.now() + time.Second) // The node writes its receipts a moment after it has them.
		m.followLibrary()
		m.library.locked(func() { m.library.End(f.now()) })
	}
}

// askWhatIsSaved notes which of the pending keys the node shows as saved.
func (m *member) askWhatIsSaved(withdrawn bool) {
	l, lib := m.awake(), m.library
	if l == nil {
		return
	}
	var pending []plan.KeyID
	lib.locked(func() { pending = lib.Pending(withdrawn) })
	for part := range slices.Chunk(pending, api.MaxBatch) {
		keys := m.f.publicKeys(part)
		progress, _ := m.api.Progress(l.ctx, keys)
		for _, p := range progress.Publications {
			if p.Saved && p.Withdrawn == withdrawn {
				lib.locked(func() { lib.CalledSaved(part[slices.Index(keys, p.Key)]) })
			}
		}
	}
}

func (l *library) locked(do func()) {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		do()
	}
}

// noteSent takes two readings of the owner's status.
func (l *library) noteSent(before, now api.Status) {
	l.locked(func() {
		for purpose, sent := range now.Sent {
			earlier := before.Sent[purpose]
			l.Sent(costOf(api.Traffic{Packets: sent.Packets - earlier.Packets, Bytes: sent.Bytes - earlier.Bytes}))
		}
	})
}

func (l *library) noteExchange(with netip.AddrPort) {
	l.locked(func() { l.Exchanged(with, time.Since(began)) })
}
