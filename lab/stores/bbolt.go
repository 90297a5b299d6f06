//go:build bbolt

package main

import "go.etcd.io/bbolt"

type database struct{ *bbolt.DB }

var bucket = []byte("held")

func open(dir string) database {
	db, err := bbolt.Open(dir+"/bolt", 0o600, nil)
	check(err)
	return database{db}
}

func (d database) commit(first int, values [][]byte) {
	check(d.Update(func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		for i, value := range values {
			check(b.Put(key(first+i), value))
		}
		return err
	}))
}

func (d database) scan() (n int) {
	check(d.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(bucket).ForEach(func(_, _ []byte) error { n++; return nil })
	}))
	return n
}

func (d database) get(key []byte) {
	check(d.View(func(tx *bbolt.Tx) error { _ = tx.Bucket(bucket).Get(key)[0]; return nil }))
}
