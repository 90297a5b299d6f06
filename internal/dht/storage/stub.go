package storage

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A stub is all that stays in memory of a copy in the vault. It is kept packed, as its index's layout says.
type stub struct {
	point keyspace.Point
	seq   uint64
	// at is the short form of its address, or inLog.
	at uint32
	// until is the copy's Until in Unix seconds, rounded up.
	until uint32
	// packed has the number of its party, the record's length less one, and tendedBit.
	packed uint32
	// check is the record's.
	check uint16
	// early is how many whole minutes before its keep the record expires, or withdrawal.
	early uint16
}

const (
	// inLog is the address of a copy that has yet to move to the vault. It lies in a segment's head.
	inLog      = 0
	withdrawal = math.MaxUint16

	tendedBit             = 1
	sizeShift, partyShift = 1, 11
)

func stubOf(c *Copy, party, at uint32) stub {
	r := c.Record
	st := stub{point: c.Point, seq: r.Seq(), at: at, check: r.Check(), early: withdrawal}
	st.until = uint32(min((c.Until+999)/1000, math.MaxUint32))
	st.packed = party<<partyShift | uint32(len(r.Signed())-1)<<sizeShift
	if c.notes&tended != 0 {
		st.packed |= tendedBit
	}
	if !r.Withdrawn() {
		early := (time.UnixMilli(c.Until).Sub(r.Expires()) - network.Skew) / time.Minute
		st.early = uint16(min(max(early, 0), withdrawal-1))
	}
	return st
}

func (st *stub) party() uint32      { return st.packed >> partyShift }
func (st *stub) size() int          { return int(st.packed>>sizeShift%record.MaxSize) + 1 }
func (st *stub) stamp() uint64      { return record.StampOf(st.seq, st.check) }
func (st *stub) untilMillis() int64 { return 1000 * int64(st.until) }

func (st *stub) expiresMillis() int64 {
	return st.untilMillis() - network.Skew.Milliseconds() - int64(st.early)*time.Minute.Milliseconds()
}
