package identity

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/blake2b"
)

// A hasher computes Argon2id (RFC 9106) with one pass and one lane, always in the same memory.
//
// Package argon2 allocates its memory afresh for each hash, and with the collector that was half of the
// cost of a lookup among strangers: journal/cost.md has the figures. A fuzz test holds the two to the same results.
type hasher struct {
	memoryKiB uint32
	blocks    []block
	// choices are the random numbers of the first half of the blocks, which do not depend on the password.
	choices []uint64
	// last is room for the input of the final hash: a length and a block.
	last [4 + 1024]byte
}

type block [128]uint64

const argon2id = 2 // its number among the types of Argon2

// hashers has those that are not in use. The collector takes them from a peer that has long met no stranger.
var hashers sync.Pool

func (p Puzzle) hash(password []byte) [hashSize]byte {
	h, _ := hashers.Get().(*hasher)
	if h == nil || h.memoryKiB != p.MemoryKiB {
		h = newHasher(p.MemoryKiB)
	}
	defer hashers.Put(h)
	return h.hash(password, p.Salt[:])
}

func newHasher(memoryKiB uint32) *hasher {
	segment := int(memoryKiB / 4)
	h := &hasher{memoryKiB: memoryKiB, blocks: make([]block, 4*segment)}
	for slice := range 2 {
		input := block{2: uint64(slice), 3: uint64(len(h.blocks)), 4: 1, 5: argon2id}
		for left := segment; left > 0; left -= len(input) {
			var zero, once, twice block
			input[6]++
			once.compress(&zero, &input)
			twice.compress(&zero, &once)
			h.choices = append(h.choices, twice[:min(left, len(twice))]...)
		}
	}
	return h
}

func (h *hasher) hash(password, salt []byte) [hashSize]byte {
	le := binary.LittleEndian
	input := make([]byte, 0, 128)
	for _, n := range [...]uint32{1, hashSize, h.memoryKiB, 1, argon2.Version, argon2id, uint32(len(password))} {
		input = le.AppendUint32(input, n)
	}
	input = append(le.AppendUint32(append(input, password...), uint32(len(salt))), salt...)
	seed := blake2b.Sum512(le.AppendUint64(input, 0)) // There is no secret, and no associated data.
	h.blocks[0].expand(seed, 0)
	h.blocks[1].expand(seed, 1)

	for i := 2; i < len(h.blocks); i++ {
		choice := h.blocks[i-1][0]
		if i < len(h.choices) {
			choice = h.choices[i]
		}
		x := uint64(uint32(choice))
		back := uint64(i-1) * (x * x >> 32) >> 32
		h.blocks[i].compress(&h.blocks[i-1], &h.blocks[i-2-int(back)])
	}

	last := le.AppendUint32(h.last[:0], hashSize)
	for _, word := range &h.blocks[len(h.blocks)-1] {
		last = le.AppendUint64(last, word)
	}
	digest, _ := blake2b.New(hashSize, nil) // Only a wrong size fails.
	digest.Write(last)
	return [hashSize]byte(digest.Sum(last[:0]))
}

// expand makes one of the first two blocks: a chain of hashes, of which all but the last give their first half.
func (b *block) expand(seed [64]byte, number uint64) {
	le := binary.LittleEndian
	link := blake2b.Sum512(le.AppendUint64(append(le.AppendUint32(make([]byte, 0, 76), 1024), seed[:]...), number))
	for i := 0; ; i += 4 {
		for j := range 8 {
			b[i+j] = le.Uint64(link[8*j:])
		}
		if i+8 == len(b) {
			return
		}
		link = blake2b.Sum512(link[:])
	}
}

// compressPortably sets b to the RFC's G(x, y). It takes a block as 8 rows of 8 pairs of words,
// and permutes each row and then each column.
func (b *block) compressPortably(x, y *block) {
	for i := range b {
		b[i] = x[i] ^ y[i]
	}
	for row := range uint(8) {
		b.permute(16*row, 2)
	}
	for column := range uint(8) {
		b.permute(2*column, 16)
	}
	for i := range b {
		b[i] ^= x[i] ^ y[i]
	}
}

// permute is the RFC's P, on the 8 pairs of words that begin at first and are stride apart.
func (b *block) permute(first, stride uint) {
	at := func(i uint) *uint64 { return &b[(first+i/2*stride+i%2)%uint(len(b))] }
	v0, v4, v8, v12 := finish(begin(*at(0), *at(4), *at(8), *at(12)))
	v1, v5, v9, v13 := finish(begin(*at(1), *at(5), *at(9), *at(13)))
	v2, v6, v10, v14 := finish(begin(*at(2), *at(6), *at(10), *at(14)))
	v3, v7, v11, v15 := finish(begin(*at(3), *at(7), *at(11), *at(15)))
	*at(0), *at(5), *at(10), *at(15) = finish(begin(v0, v5, v10, v15))
	*at(1), *at(6), *at(11), *at(12) = finish(begin(v1, v6, v11, v12))
	*at(2), *at(7), *at(8), *at(13) = finish(begin(v2, v7, v8, v13))
	*at(3), *at(4), *at(9), *at(14) = finish(begin(v3, v4, v9, v14))
}

// begin and finish are the halves of the RFC's GB. Whole, it would be too long for the compiler to inline.
func begin(a, b, c, d uint64) (_, _, _, _ uint64) {
	a += b + 2*uint64(uint32(a))*uint64(uint32(b))
	d = bits.RotateLeft64(d^a, -32)
	c += d + 2*uint64(uint32(c))*uint64(uint32(d))
	return a, bits.RotateLeft64(b^c, -24), c, d
}

func finish(a, b, c, d uint64) (_, _, _, _ uint64) {
	a += b + 2*uint64(uint32(a))*uint64(uint32(b))
	d = bits.RotateLeft64(d^a, -16)
	c += d + 2*uint64(uint32(c))*uint64(uint32(d))
	return a, bits.RotateLeft64(b^c, -63), c, d
}
