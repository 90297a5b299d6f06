package keeper

// Nothing is ever evicted, so room is rationed as it is given out: the fuller
// the store, the less that any one party may have of it.
const (
	// keyShare is the part of the free room that one key may hold.
	keyShare = 16
	// partyShare is the same for one owner, or for all owners from one source. It
	// does not apply to the first half of the quota, which an archivist in a small
	// network may need.
	partyShare = 64
)

// admit reports whether there is room for a new copy, and books it if so.
func (k *Keeper) admit(c *Copy) bool {
	size := len(c.Record.Signed())
	free := k.quota - k.bytes - size
	if free < 0 || len(k.At(c.Point))*size > free/keyShare {
		return false
	}
	if free >= k.quota/2 {
		k.shares = nil
		return true
	}
	if k.shares == nil {
		k.shares = map[uint64]int{}
		for i := range k.copies {
			k.book(&k.copies[i])
		}
	}
	if max(k.shares[uint64(c.owner)], k.shares[uint64(c.Source)]) > free/partyShare {
		return false
	}
	k.book(c)
	return true
}

func (k *Keeper) book(c *Copy) {
	k.shares[uint64(c.owner)] += len(c.Record.Signed())
	k.shares[uint64(c.Source)] += len(c.Record.Signed())
}
