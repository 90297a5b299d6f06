// Package store keeps a peer's entries on disk.
package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lanternway/lanternway/internal/peer"
)

// The ways in which Open can fail, beside those of the file system.
var (
	ErrInUse   = errors.New("the data folder is in use")
	ErrCorrupt = errors.New("the store is corrupt")
)

// A Store is one peer's disk.
type Store struct{ db *bbolt.DB }

// Open locks dir and returns its store, with the entries in it.
func Open(dir string) (*Store, []peer.Entry, error) {
	db, err := bbolt.Open(filepath.Join(dir, "store"), 0o600, &bbolt.Options{Timeout: time.Second, NoFreelistSync: true})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, nil, fmt.Errorf("%w: another node runs in %s; stop it, or give this one a folder of its own", ErrInUse, dir)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	var entries []peer.Entry
	err = db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(k, v []byte) error {
				entries = append(entries, peer.Entry{Shelf: peer.Shelf(name[0]), Key: string(k), Value: string(v)})
				return nil
			})
		})
	})
	return &Store{db}, entries, err
}

// Write makes entries durable, all or none.
func (s *Store) Write(entries []peer.Entry) error {
	return s.db.Update(func(tx *bbolt.Tx) error {
		for _, e := range entries {
			b, err := tx.CreateBucketIfNotExists([]byte{byte(e.Shelf)})
			switch {
			case err != nil:
			case e.Value == "":
				err = b.Delete([]byte(e.Key))
			default:
				err = b.Put([]byte(e.Key), []byte(e.Value))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Close releases the folder.
func (s *Store) Close() error { return s.db.Close() }
