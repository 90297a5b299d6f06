// Package argon is the one case of Argon2id (RFC 9106) that the puzzle needs: one
// pass over one lane, for 16 bytes.
//
// A lookup hashes dozens of keys. golang.org/x/crypto/argon2 takes new memory for
// each, and that slows both it and the collector, so this package reuses it. The
// tests hold the two to the same results. Nothing hashed here is secret, and the
// memory is not wiped.
package argon

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/crypto/blake2b"
)

// Size is the length of a hash.
const Size = 16

const (
	version, typeID = 0x13, 2
	passes, lanes   = 1, 1
	segments        = 4
	words           = 128
)

type block [words]uint64

var memories = sync.Pool{New: func() any { return new([]block) }}

// Sum returns the hash of password, having filled so many KiB.
func Sum(password, salt []byte, memoryKiB uint32) [Size]byte {
	pooled := memories.Get().(*[]block)
	defer memories.Put(pooled)
	n := int(max(memoryKiB/segments, 2) * segments)
	*pooled = slices.Grow((*pooled)[:0], n)[:n]
	memory := *pooled

	seed := blake2b.Sum512(slices.Concat(
		numbers(lanes, Size, memoryKiB, passes, version, typeID),
		numbers(uint32(len(password))), password, numbers(uint32(len(salt))), salt, numbers(0, 0),
	))
	memory[0].expand(seed, 0)
	memory[1].expand(seed, 1)
	fill(memory)
	return memory[n-1].digest()
}

// fill derives each block from the one before it and an earlier one. In the first half of the
// memory a counter chooses that, and in the second half the data does.
func fill(memory []block) {
	var choices block
	segment := len(memory) / segments
	for i := 2; i < len(memory); i++ {
		choice := memory[i-1][0]
		if slice, at := i/segment, i%segment; slice < segments/2 {
			if i == 2 || at%words == 0 {
				var zero block
				counter := block{2: uint64(slice), uint64(len(memory)), passes, typeID, uint64(1 + at/words)}
				choices.compress(&zero, &counter)
				choices.compress(&zero, &choices)
			}
			choice = choices[at%words]
		}
		back := uint64(i-1) * (low(choice) * low(choice) >> 32) >> 32
		memory[i].compress(&memory[i-1], &memory[i-2-int(back)])
	}
}

// expand makes b the nth block that comes straight from the seed.
func (b *block) expand(seed [blake2b.Size]byte, n uint32) {
	const keep = blake2b.Size / 2
	bytes := make([]byte, 0, 8*words)
	link := blake2b.Sum512(slices.Concat(numbers(8*words), seed[:], numbers(n, 0)))
	for ; len(bytes)+len(link) < 8*words; link = blake2b.Sum512(link[:]) {
		bytes = append(bytes, link[:keep]...)
	}
	bytes = append(bytes, link[:]...)
	for i := range b {
		b[i] = binary.LittleEndian.Uint64(bytes[8*i:])
	}
}

func (b *block) digest() [Size]byte {
	bytes := append(make([]byte, 0, 4+8*words), numbers(Size)...)
	for _, word := range b {
		bytes = binary.LittleEndian.AppendUint64(bytes, word)
	}
	h, _ := blake2b.New(Size, nil) // It fails only for a bad size or key.
	h.Write(bytes)
	return [Size]byte(h.Sum(nil))
}

// compress sets b to the RFC's G(x, y). It may be one of them.
func (b *block) compress(x, y *block) {
	var once, twice block
	for i := range b {
		b[i] = x[i] ^ y[i]
	}
	once.permute(b)
	twice.permute(&once)
	for i := range b {
		b[i] ^= twice[i]
	}
}

// permute sees a block as 8 by 8 pairs of words. It mixes each row of from into a
// column of b, so doing it twice mixes the rows, then the columns.
func (b *block) permute(from *block) {
	for i := range 8 {
		row, column := (*[16]uint64)(from[16*i:]), (*[7*16 + 2]uint64)(b[2*i:])
		var v [16]uint64
		v[0], v[4], v[8], v[12] = finish(begin(row[0], row[4], row[8], row[12]))
		v[1], v[5], v[9], v[13] = finish(begin(row[1], row[5], row[9], row[13]))
		v[2], v[6], v[10], v[14] = finish(begin(row[2], row[6], row[10], row[14]))
		v[3], v[7], v[11], v[15] = finish(begin(row[3], row[7], row[11], row[15]))
		column[0], column[33], column[80], column[113] = finish(begin(v[0], v[5], v[10], v[15]))
		column[1], column[48], column[81], column[96] = finish(begin(v[1], v[6], v[11], v[12]))
		column[16], column[49], column[64], column[97] = finish(begin(v[2], v[7], v[8], v[13]))
		column[17], column[32], column[65], column[112] = finish(begin(v[3], v[4], v[9], v[14]))
	}
}

// begin and finish are the halves of the RFC's GB, which is too long to be inlined whole.
func begin(a, b, c, d uint64) (_, _, _, _ uint64) {
	a += b + 2*low(a)*low(b)
	d = bits.RotateLeft64(d^a, -32)
	c += d + 2*low(c)*low(d)
	return a, bits.RotateLeft64(b^c, -24), c, d
}

func finish(a, b, c, d uint64) (_, _, _, _ uint64) {
	a += b + 2*low(a)*low(b)
	d = bits.RotateLeft64(d^a, -16)
	c += d + 2*low(c)*low(d)
	return a, bits.RotateLeft64(b^c, -63), c, d
}

func low(word uint64) uint64 { return uint64(uint32(word)) }

func numbers(ns ...uint32) (b []byte) {
	for _, n := range ns {
		b = binary.LittleEndian.AppendUint32(b, n)
	}
	return b
}
