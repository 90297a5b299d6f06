package lease

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// diskWait is how long a caller waits for a write.
	diskWait = 10 * time.Second
	// signingTime is the longest that a publish takes, and so how much longer than its leases a record can last.
	signingTime = time.Minute
	// spareLines is how many lines the file may have beyond twice its entries.
	spareLines = 1000
)

var errSlowDisk = fmt.Errorf("%w: the leases have not been written in %v", lanternway.ErrDisk, diskWait)

// A file keeps a table on disk. Each line is one entry as JSON, and a later line for a key wins. An entry
// with nothing in it is gone. Changes that wait share one write.
type file struct {
	path string
	// changed has the keys whose lines are out of date.
	changed map[lanternway.Key]bool
	// Changes are numbered. promised is the last that someone is to be told of, and durable the last that is on disk.
	changes, promised, durable int
	// ends has the number of the change by which a key was forgotten, until that is on disk. A restart would bring its entry back.
	ends map[lanternway.Key]int
	// lines is zero if the file must be written anew.
	lines   int
	writing *write
	// failure is why the last write failed, if it did.
	failure error
	// again says that another write is to follow the one in progress.
	again bool
}

// A write takes the changes up to a given one to disk.
type write struct {
	upTo  int
	began time.Time
	done  chan struct{}
	err   error
}

type line struct {
	// Owner keeps a node with a new identity from taking on the old one's claims.
	Owner lanternway.PeerKey `json:"owner"`
	Key   lanternway.Key     `json:"key"`
	Entry *entry             `json:"entry,omitempty"`
}

// read passes over a line that a crash has torn, since nobody was told of what it says.
func (t *Table) read() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	text, err := os.ReadFile(t.file.path)
	if errors.Is(err, fs.ErrNotExist) {
		t.inherit(func(lanternway.Publication) bool { return true })
		t.file.changes++ // The file is made even if it is empty, so that this happens only once.
		return nil
	} else if err != nil {
		return err
	}
	// A whole line that cannot be read was damaged later. It may have had the last word on any key that came before it.
	lineOf, number, damaged := map[lanternway.Key]int{}, 0, 0
	for text := range bytes.Lines(text) {
		var l line
		if number++; json.Unmarshal(text, &l) != nil {
			if bytes.HasSuffix(text, []byte("\n")) {
				damaged = number
			}
			continue
		}
		if l.Owner != t.node.Key() || l.Key == (lanternway.Key{}) {
			continue
		}
		lineOf[l.Key] = number
		if delete(t.entries, l.Key); l.Entry != nil {
			l.Entry.key, t.entries[l.Key] = l.Key, l.Entry
			for i, h := range l.Entry.Leases {
				l.Entry.Leases[i].Addresses = t.share(h.Addresses)
				if h.Via != "" {
					l.Entry.Leases[i].Source, l.Entry.Leases[i].Via = "unknown", ""
				}
			}
		}
	}
	now := t.now()
	for key, e := range t.entries {
		leases := e.Leases
		e.Leases, e.resumed = nil, e.Sent == nil && !e.Asked.IsZero()
		for _, h := range leases {
			if h.Key = key; t.lanes[h.Door] != nil {
				t.add(e, h)
			}
		}
		if lineOf[key] < damaged && e.Taken && e.Sent == nil {
			t.giveWay(e, now)
		}
		// The node may have lost its store. But once the record has expired, it may as well
		// have withdrawn the key under an earlier release, and then forgotten it.
		if _, known := t.offered(key); !known {
			if e.Sent != nil && !e.Sent.Expires.After(now) {
				t.clear(e)
				e.Taken = false
			}
			e.Sent = nil
		}
	}
	t.inherit(t.missed)
	return nil
}

// missed reports whether p was made by an earlier release that has had the folder since the file was written.
// What such a release signs does not say that it is for once.
func (t *Table) missed(p lanternway.Publication) bool {
	pending := p.Owed || p.Learned
	if r, err := record.Parse(string(p.Record.Signed)); err != nil || publish.Once(r) || pending {
		return false
	}
	e := t.entries[p.Key]
	if e == nil || e.Hand != nil {
		return e == nil
	}
	// A program that has gone on asking has had the same offer signed again, to last longer than the file knows.
	outlasts := !slices.ContainsFunc(e.Leases, func(h Held) bool { return h.Until.Add(signingTime).After(p.Record.Expires) })
	return len(e.Leases) > 0 && outlasts || !slices.Contains(e.Maybe, markOf(p)) && (e.Sent == nil || e.Sent.Digest != markOf(p))
}

// inherit takes on the leases of a release that kept none on disk, so that their programs can still end or replace them.
func (t *Table) inherit(made func(lanternway.Publication) bool) {
	now, published := t.now(), t.node.Published()
	// The router also says under a program's own ID where that is, which no user does.
	whereabouts := map[string][]multiaddr.Multiaddr{}
	for _, p := range published {
		for _, l := range providesIn(p.Offer) {
			if self, _ := lanternway.KeyFromMultihash(l.Addresses[0][len(l.Addresses[0])-1].RawValue()); self == p.Key && p.Offer.Once {
				whereabouts[l.Client] = l.Addresses
			}
		}
	}
	programs := func(l Lease) bool { return sameAddresses(l.Addresses, whereabouts[l.Client]) }
	for _, p := range published {
		leases := append(announcesIn(p.Offer), providesIn(p.Offer)...)
		if !p.Offer.Once || len(leases) == 0 || !p.Record.Expires.After(now) || !made(p) {
			continue
		}
		if before := t.entries[p.Key]; before != nil {
			for i, l := range leases {
				if at := slices.IndexFunc(before.Leases, Held{Lease: l}.sameClient); at >= 0 {
					leases[i].At, leases[i].Source = before.Leases[at].At, before.Leases[at].Source
				}
			}
			t.clear(before) // That release knew nothing of them, so its offer has all that have been heard of since.
		}
		e := &entry{key: p.Key, Taken: true, Sent: &sent{Digest: digest(p.Offer), Expires: p.Record.Expires}}
		t.entries[p.Key] = e
		for _, l := range leases {
			if l.Addresses = t.share(l.Addresses); programs(l) {
				l.Lifetime = max(l.Lifetime, lanternway.DefaultLifetime) // The offer has only what was left of it.
			}
			t.add(e, Held{Lease: l, Key: p.Key, Since: now, Until: p.Record.Expires, Inherited: !programs(l)})
		}
	}
}

// announcesIn returns the leases that a short offer stands for, if it has nothing but the same ports in both IP versions.
func announcesIn(offer lanternway.Offer) (leases []Lease) {
	rest, partial := without(offer.Addresses, Downloading.Equal), slices.ContainsFunc(offer.Addresses, Downloading.Equal)
	for _, a := range offer.Addresses {
		port := Endpoint(a).Port()
		if both := AtPort(port); a.Equal(both[0]) && slices.ContainsFunc(rest, both[1].Equal) {
			rest = slices.DeleteFunc(rest, func(a multiaddr.Multiaddr) bool { return slices.ContainsFunc(both, a.Equal) })
			leases = append(leases, Lease{Door: Tracker, Client: strconv.Itoa(int(port)), Addresses: both, Partial: partial, Lifetime: AnnounceLifetime})
		}
	}
	if len(rest) > 0 || offer.Lifetime > AnnounceLifetime {
		return nil
	}
	return leases
}

// providesIn returns the leases that an offer stands for, if all of its addresses end in a peer ID.
func providesIn(offer lanternway.Offer) (leases []Lease) {
	for _, a := range offer.Addresses {
		if peerOf(a) == "" {
			return nil
		}
		at := slices.IndexFunc(leases, func(l Lease) bool { return l.Client == peerOf(a) })
		if at < 0 {
			at, leases = len(leases), append(leases, Lease{Door: Router, Client: peerOf(a), Lifetime: offer.Lifetime})
		}
		leases[at].Addresses = append(leases[at].Addresses, a)
	}
	return leases
}

// note has e written down in due course.
func (t *Table) note(e *entry) {
	t.file.changes++
	t.file.changed[e.key] = true
	t.sweepLater()
}

// promise has e written down before the next Sync returns, and before it is published.
func (t *Table) promise(e *entry) {
	t.note(e)
	e.change, t.file.promised = t.file.changes, t.file.changes
}

// flush waits until the changes up to a given one are on disk. It lets go of t.mu meanwhile.
func (t *Table) flush(ctx context.Context, change int) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, diskWait, errSlowDisk)
	defer cancel()
	for t.file.durable < change && err == nil {
		t.startWriting()
		w := t.file.writing
		t.mu.Unlock()
		select {
		case <-w.done:
			if w.upTo >= change {
				err = w.err
			}
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		t.mu.Lock()
	}
	return err
}

// DiskErr says why t cannot be written down at present, if it cannot.
func (t *Table) DiskErr() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if w := t.file.writing; w != nil && time.Since(w.began) >= diskWait {
		return errSlowDisk
	}
	return t.file.failure
}

// writeSoon writes down what the node has just been told. Until then, a copy of the
// file would have the table publish those keys again, whatever the user has said since.
func (t *Table) writeSoon() {
	t.file.again = true
	t.startWriting()
}

// startWriting begins a write, unless one is in progress or there is no need.
func (t *Table) startWriting() {
	f := &t.file
	if f.writing != nil || f.durable == f.changes {
		return
	}
	f.again = false
	anew, changed := f.lines == 0 || f.lines > 2*len(t.entries)+spareLines, f.changed
	keys := slices.Collect(maps.Keys(changed))
	if anew {
		keys, f.lines = slices.Collect(maps.Keys(t.entries)), 0
	}
	var text bytes.Buffer
	for _, key := range keys {
		_ = json.NewEncoder(&text).Encode(line{t.node.Key(), key, t.entries[key]}) // Plain data cannot fail.
	}
	w := &write{upTo: f.changes, began: time.Now(), done: make(chan struct{})}
	f.writing, f.changed, f.lines = w, map[lanternway.Key]bool{}, f.lines+len(keys)
	go func() {
		err := writeLines(f.path, text.Bytes(), anew)
		t.mu.Lock()
		defer t.mu.Unlock()
		if f.writing = nil; !anew && errors.Is(err, fs.ErrNotExist) {
			f.lines, f.again, err = 0, true, nil // It has been deleted.
		} else if err == nil {
			f.durable = w.upTo
			maps.DeleteFunc(f.ends, func(_ lanternway.Key, change int) bool { return change <= f.durable })
		} else {
			// Nothing is known of what a failed write has left behind.
			f.lines, w.err = 0, fmt.Errorf("%w: %w", lanternway.ErrDisk, err)
			maps.Copy(f.changed, changed)
			t.sweepLater()
		}
		f.failure = w.err
		if close(w.done); f.again && err == nil && !t.closed {
			t.startWriting()
		}
	}()
}

func writeLines(path string, text []byte, anew bool) error {
	write := func(f *os.File) error {
		_, err := f.Write(text)
		return err
	}
	if anew {
		return files.Replace(path, 0o600, write)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Sync(), f.Close())
}
