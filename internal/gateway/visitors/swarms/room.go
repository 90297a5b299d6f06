package swarms

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	// swarmCost is what a swarm takes without its visitors, in bytes.
	swarmCost = 192
	// An address may have one part in hostShare of the room that is free. So a few can have a lot, and even a thousand
	// that take all they can leave some for a newcomer.
	hostShare = 16
	// modestUse is what an address has with a score of swarms of its own.
	modestUse = 20 * swarmCost
	// Addresses share accountCount accounts by a secret hash, so few have a greedy one beside them.
	accountCount = 1 << 20
	// siteSize is how much of an IPv6 address one party is likely to own, in bytes.
	siteSize = 6
)

// A room counts the table's bytes, and whose they are.
type room struct {
	free     atomic.Int64
	seed     maphash.Seed
	accounts [accountCount]atomic.Int32
}

func newRoom(bytes int) *room {
	r := &room{seed: maphash.MakeSeed()}
	r.free.Store(int64(bytes))
	return r
}

// costOf allows for a list that is half empty.
func costOf(peer []byte) int32 { return int32(2 * (len(peer) + roundSize)) }

func (r *room) accountOf(peer []byte) uint32 {
	return uint32(maphash.Bytes(r.seed, peer[:min(len(peer)-portSize, siteSize)]) % accountCount)
}

func (r *room) used(account uint32) int32 { return r.accounts[account].Load() }

// take charges an account, if it may have that much more.
func (r *room) take(account uint32, cost int32, isTrusted bool) bool {
	free := r.free.Load()
	isGreedy := !isTrusted && int64(r.used(account)+cost) > free/hostShare
	if isGreedy || free < int64(cost) {
		return false
	}
	r.give(account, -cost)
	return true
}

func (r *room) give(account uint32, cost int32) {
	r.accounts[account].Add(-cost)
	r.free.Add(int64(cost))
}

func (r *room) release(peer []byte) { r.give(r.accountOf(peer), costOf(peer)) }
