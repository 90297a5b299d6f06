package lease

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
)

// MaxFolders is how many shared folders may have one key.
const MaxFolders = 16

// A Folder is a shared folder, and the terms on which its files are published. Its leases stand apart from the user's
// offers and from those of other folders, so a key stays published while any of them has it.
type Folder struct {
	ID string
	// Source is as in a [Lease].
	Source string
	// Lifetime is that of a record, or zero for the default.
	Lifetime time.Duration
	// Renew keeps a file published until it is removed. Otherwise its lease ends after the Lifetime.
	Renew bool
}

// A File is a key that a folder has.
type File struct {
	Key       lanternway.Key
	Addresses []multiaddr.Multiaddr
	// Tag is the caller's own. It tells a later run whether the file is published as it should be.
	Tag string
	// Left and Settled are set only by [Table.Files]. Left is how long the lease has to run, unless it is renewed.
	Left    time.Duration
	Settled bool
}

// Share adds files to a folder or replaces them, and removes others. It returns the lifetime that they get.
// Bad input changes nothing. Call Sync before telling the client.
func (t *Table) Share(f Folder, files []File, removed []lanternway.Key) (lifetime time.Duration, err error) {
	t.use(func(b ledger.Book, _ time.Time) {
		longest := b.Setting().MaxLifetime
		f.Lifetime = cmp.Or(f.Lifetime, min(lanternway.DefaultLifetime, longest))
		err = f.check(files, longest)
	})
	if err != nil {
		return 0, fmt.Errorf("%w: %w", lanternway.ErrInvalid, err)
	}
	for stride := range slices.Chunk(removed, publish.Stride) {
		t.use(func(b ledger.Book, _ time.Time) {
			for _, key := range stride {
				err = cmp.Or(err, f.release(b, key))
			}
		})
	}
	for stride := range slices.Chunk(files, publish.Stride) {
		t.use(func(b ledger.Book, now time.Time) {
			for _, file := range stride {
				err = cmp.Or(err, f.hold(b, file, now))
			}
		})
	}
	if len(files) > 0 {
		t.census.note(f.Source)
	}
	return f.Lifetime, err
}

// Hurry has key published ahead of the leases that nobody waits for, by waiting for it in the background.
func (t *Table) Hurry(key lanternway.Key) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), publish.Deadline)
		defer cancel()
		_ = t.keeper.Await(ctx, recordKey(key)) // The node keeps trying, and its progress tells of a failure.
	}()
}

func (f Folder) check(files []File, longest time.Duration) error {
	if f.Lifetime > longest {
		return fmt.Errorf("a lifetime must be between 1s and %v", longest)
	}
	for _, file := range files {
		if err := (record.Draft{Addresses: binaryOf(file.Addresses)}).Check(); err != nil {
			return fmt.Errorf("%v: %w", file.Key, err)
		}
	}
	return nil
}

func (f Folder) hold(b ledger.Book, file File, now time.Time) error {
	key := recordKey(file.Key)
	// A lease without a client is known only from a record. If it is another folder's, that one asks again.
	others := slices.DeleteFunc(slices.Clone(b.Row(key).Word(record.Share).Offers), func(o ledger.Offer) bool {
		return o.Client == f.ID || o.Client == "" || !o.Live(now)
	})
	if len(others) >= MaxFolders {
		return fmt.Errorf("%w: %v is in %d shared folders already", lanternway.ErrInvalid, file.Key, MaxFolders)
	}
	offer := ledger.Offer{
		Addresses: binaryOf(file.Addresses), Lifetime: f.Lifetime, Renew: f.Renew,
		Client: f.ID, Source: f.Source, Note: file.Tag,
	}
	if !f.Renew {
		offer.Until = b.Setting().EndOf(f.Lifetime).UnixMilli()
	}
	return b.Change(key, func(row *ledger.Row, date ledger.Date) {
		row.Label = file.Key.Multihash()
		row.Say(record.Share, append(others, offer), date)
	})
}

// release ends f's lease on key. A node that has lost its store may know that only from a record, or not at all, and
// withdraws it all the same.
func (f Folder) release(b ledger.Book, key lanternway.Key) error {
	word := b.Row(recordKey(key)).Word(record.Share)
	if word.Edit != 0 {
		isIts := func(o ledger.Offer, _ time.Time) bool { return o.Client == f.ID || o.Client == "" }
		endOffers(b, recordKey(key), Shares, isIts)
		return nil
	}
	return b.Change(recordKey(key), func(row *ledger.Row, date ledger.Date) {
		row.Label = key.Multihash()
		row.EndForgottenFile(b.Setting().EndOf(f.Lifetime), date)
	})
}

// Files calls each for every file that a folder has, without its addresses. each must not wait for anything.
func (t *Table) Files(folder string, each func(File)) {
	isIts := func(o ledger.Offer, now time.Time) bool { return o.Client == folder && o.Live(now) }
	t.visit(Shares, isIts, func(b ledger.Book, key record.Key, now time.Time) {
		row := b.Row(key)
		for _, o := range row.Word(record.Share).Offers {
			if !isIts(o, now) {
				continue
			}
			file := File{Tag: o.Note, Settled: b.Settled(key)}
			file.Key, _ = lanternway.KeyFromMultihash(row.Label) // It was a key when the folder added it.
			if !o.Renew {
				file.Left = time.UnixMilli(o.Until).Sub(now)
			}
			each(file)
		}
	})
}
