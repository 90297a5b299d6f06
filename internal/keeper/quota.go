package keeper

// Nothing is ever evicted, so room is rationed as it is given out: the fuller
// the store, the less that any one party may have of it.
const (
	// keyShare is the part of the free room that one key may hold.
	keyShare = 16
	// partyShare is the same for one owner, or for all owners from one host. A
	// subnet may have twice that. It does not apply to the first half of the quota,
	// which an archivist in a small network may need.
	partyShare = 64
	// overdraft is the part by which longer versions may take a store past its quota.
	overdraft = 4
)

// admit reports whether there is room for a new copy, and books it if so.
func (k *Keeper) admit(c *Copy) bool {
	size := len(c.Record.Signed())
	free := k.quota - k.bytes - size
	if free < 0 || len(k.At(c.Point))*size > free/keyShare {
		return false
	}
	if !k.rationed(free) {
		return true
	}
	if max(k.shares[uint64(c.owner)], k.shares[c.host()], k.shares[uint64(c.Source)]/2) > free/partyShare {
		return false
	}
	k.book(c, size)
	return true
}

// admitGrowth is admit for an update that makes held longer by so many bytes. It is
// far more lenient, or a full peer would go stale, but an owner could otherwise
// fill its share with short records and then make each five times as long.
func (k *Keeper) admitGrowth(held *Copy, by int) bool {
	free := k.quota - k.bytes - by
	if !k.rationed(free) {
		return true
	}
	if by > 0 && (free < -k.quota/overdraft || k.shares[uint64(held.owner)] > k.quota/partyShare) {
		return false
	}
	k.book(held, by)
	return true
}

// rationed reports whether so little room is free that shares count, and if so has
// them ready. Once counted they count until something expires, or a stranger could
// have them counted again with every other request.
func (k *Keeper) rationed(free int) bool {
	if k.shares == nil && free < k.quota/2 {
		k.shares = map[uint64]int{}
		for i := range k.copies {
			k.book(&k.copies[i], len(k.copies[i].Record.Signed()))
		}
	}
	return k.shares != nil
}

func (k *Keeper) book(c *Copy, bytes int) {
	k.shares[uint64(c.owner)] += bytes
	// What a host took beyond its share, before that counted, must not shut out its neighbours.
	if k.shares[c.host()] += bytes; k.shares[c.host()] <= k.quota/2/partyShare {
		k.shares[uint64(c.Source)] += bytes
	}
}

func (c *Copy) host() uint64 { return (1+uint64(c.Host))<<32 | uint64(c.Source) }
