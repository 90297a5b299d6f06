package main

import (
	"encoding/binary"

	"github.com/lanternway/lanternway"
)

// A waitlist has the keys of some items and what the user called them, in about 36 bytes for a bare hash.
type waitlist []byte

func waitlistOf(items []item) (w waitlist) {
	for _, it := range items {
		if it.what == it.key.String() {
			it.what = ""
		}
		for _, field := range [][]byte{it.key.Multihash(), []byte(it.what)} {
			w = append(binary.AppendUvarint(w, uint64(len(field))), field...)
		}
	}
	return w
}

func (w waitlist) items() (items []item) {
	take := func() (field []byte) {
		length, size := binary.Uvarint(w)
		field, w = w[size:][:length], w[size:][length:]
		return field
	}
	for len(w) > 0 {
		key, _ := lanternway.KeyFromMultihash(take()) // It was a key.
		it := item{key: key, what: string(take())}
		if it.what == "" {
			it.what = key.String()
		}
		items = append(items, it)
	}
	return items
}

func keysIn(items []item) []lanternway.Key {
	keys := make([]lanternway.Key, len(items))
	for i, it := range items {
		keys[i] = it.key
	}
	return keys
}
