package main

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A verdict counts the promises in a ledger, and those that the disks do not keep.
type verdict struct {
	// A signer must hold the record, its owner must remember having signed it, and a reader must remember its number.
	receipts, owners, readers count
	// recent are the times of the calls in the ledger's last second. They show that the cut came during writes.
	recent []time.Time
}

type count struct{ made, broken int }

func (c *count) add(kept bool) {
	if c.made++; !kept {
		c.broken++
	}
}

func (v verdict) broken() bool { return v.receipts.broken+v.owners.broken+v.readers.broken > 0 }

func (v verdict) String() string {
	return fmt.Sprintf("lost %d of %d receipts, %d of %d owners' numbers and %d of %d readers' marks; %d calls in the last second",
		v.receipts.broken, v.receipts.made, v.owners.broken, v.owners.made, v.readers.broken, v.readers.made, len(v.recent))
}

func audit(data string, ledger io.Reader) (v verdict, err error) {
	disks, err := readDisks(data)
	if err != nil {
		return v, err
	}
	published := map[topic]uint64{}
	for in := json.NewDecoder(ledger); in.More(); {
		var l line
		if err := in.Decode(&l); err != nil {
			return v, fmt.Errorf("reading the ledger: %w", err)
		}
		r, err := record.Parse(string(l.Signed))
		if err != nil {
			return v, fmt.Errorf("reading the ledger: %w", err)
		}
		about := topicOf(r)
		has := func(who identity.Key, shelf disk.Shelf) bool { return disks[place{who, shelf, about}] >= r.Seq() }
		if len(l.Receipts) == 0 {
			v.readers.add(has(l.Peer, disk.Marks))
		} else {
			v.owners.add(has(l.Peer, disk.Owned) && r.Seq() > published[about])
			published[about] = r.Seq()
		}
		for _, receipt := range l.Receipts {
			v.receipts.add(has(receipt.Peer, disk.Held))
		}
		v.recent = append(slices.DeleteFunc(v.recent, func(t time.Time) bool { return l.At.Sub(t) > time.Second }), l.At)
	}
	return v, nil
}

// A topic is a key and an owner, hashed as a node does for its marks.
type topic string

func topicOf(r record.Record) topic {
	owner := r.Owner()
	sum := sha256.Sum256(append(r.Key().Append(nil), owner[:]...))
	return topic(sum[:16])
}

type place struct {
	peer  identity.Key
	shelf disk.Shelf
	topic topic
}

// A copy in the vault has headInVault more bytes at its start. An entry of endInVault says that one has expired.
const headInVault, endInVault = 10, 16

// readDisks returns the highest sequence numbers on each shelf of each node. A store that does not open is an error.
func readDisks(data string) (map[place]uint64, error) {
	seqs := map[place]uint64{}
	paths, _ := filepath.Glob(filepath.Join(data, "*", files.IdentityName))
	for _, path := range paths {
		id, err := files.ReadIdentity(path)
		if err != nil {
			return nil, err
		}
		s, err := store.Open(filepath.Dir(path))
		if err != nil {
			return nil, err
		}
		who := id.Secret.Key()
		readErr := s.Read(func(e dht.Entry) {
			if e.Shelf == disk.Vault && len(e.Value) > endInVault {
				e.Shelf, e.Value = disk.Held, e.Value[headInVault:]
			}
			about, seq, entryErr := readEntry(e)
			at := place{who, e.Shelf, about}
			seqs[at], err = max(seqs[at], seq), errors.Join(err, entryErr)
		})
		if err := errors.Join(err, readErr, s.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Dir(path), err)
		}
	}
	return seqs, nil
}

// readEntry reads the bytes for itself, so that no node need be started to ask it.
func readEntry(e dht.Entry) (about topic, seq uint64, err error) {
	const headOfACopy = 25
	var entry struct{ Record []byte }
	switch e.Shelf {
	case disk.Marks:
		return topic(e.Key), binary.BigEndian.Uint64([]byte(e.Value[1:])), nil // The first byte is the format.
	case disk.Held:
		entry.Record = []byte(e.Value[headOfACopy:])
	case disk.Owned:
		var row ledger.Row
		row, _, err = ledger.Decode(e.Value)
		entry.Record = []byte(row.Version.Signed())
	}
	if len(entry.Record) == 0 {
		return "", 0, err
	}
	r, err := record.Parse(string(entry.Record))
	if err != nil {
		return "", 0, err
	}
	return topicOf(r), r.Seq(), nil
}
