//go:build pebble

package main

import "github.com/cockroachdb/pebble/v2"

type database struct{ *pebble.DB }

func open(dir string) database {
	db, err := pebble.Open(dir, &pebble.Options{CacheSize: 4 << 20, MemTableSize: 2 << 20})
	check(err)
	return database{db}
}

func (d database) commit(first int, values [][]byte) {
	b := d.NewBatch()
	for i, value := range values {
		check(b.Set(key(first+i), value, nil))
	}
	check(b.Commit(pebble.Sync))
}

func (d database) scan() (n int) {
	it, err := d.NewIter(nil)
	check(err)
	for it.First(); it.Valid(); it.Next() {
		n++
	}
	check(it.Close())
	return n
}

func (d database) get(key []byte) {
	_, closer, err := d.Get(key)
	check(err)
	check(closer.Close())
}
