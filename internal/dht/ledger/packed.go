package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A Packed is a row and its key in few bytes. The rows of a library differ only in their keys and in some times,
// so they have few Shapes between them, and about 50 bytes each of their Own.
//
// Of its version's signature it has only the first two bytes. Signing is deterministic, so the owner can make the rest
// again. Of a lease it lacks the Memo.
type Packed struct{ Shape, Own []byte }

// Own begins with the Seq and the Check of the version.
const stampSize, checkSize = 10, 2

// sharedLabel is how many bytes of a label are in the Shape.
const sharedLabel = 2

// Pack returns r and its key as a Packed, in the memory of buffers.
func (r *Row) Pack(key record.Key, buffers Packed) Packed {
	c := coder{shape: stream{data: buffers.Shape[:0]}, own: stream{data: buffers.Own[:0]}}
	c.row(r, &key, new(identity.Signature))
	return Packed{c.shape.data, c.own.data}
}

// Unpack is the inverse of Pack. If the row is unsigned, its version has zeros for most of its signature. It will then
// do for all of the ledger's rules, and must be signed again before anyone else sees it.
func (p Packed) Unpack() (key record.Key, r Row, unsigned bool) {
	unsigned, _ = p.unpack(&r, &key, identity.Signature{}) // It has not left memory.
	return key, r, unsigned
}

func (p Packed) unpack(r *Row, key *record.Key, signature identity.Signature) (drafted bool, err error) {
	c := coder{shape: stream{data: p.Shape, reading: true}, own: stream{data: p.Own, reading: true}}
	drafted = c.row(r, key, &signature)
	if c.shape.short || c.own.short || r.hasUnknownWriter() {
		return false, errMalformed
	}
	return drafted, nil
}

func (r *Row) hasUnknownWriter() bool {
	return slices.ContainsFunc(r.Words, func(w Word) bool { return w.Writer >= record.Writers })
}

// Stamp returns that of the row's version, which it must have.
func (p Packed) Stamp() uint64 {
	return record.StampOf(binary.BigEndian.Uint64(p.Own), binary.BigEndian.Uint16(p.Own[stampSize-checkSize:]))
}

// AppendLabel appends the row's to b, which is much quicker than unpacking the row.
func (p Packed) AppendLabel(b []byte) []byte {
	const flagsSize = 1
	length, lengthSize := binary.Varint(p.Shape[flagsSize:])
	shared := min(int(length), sharedLabel)
	return append(append(b, p.Shape[flagsSize+lengthSize:][:shared]...), p.Own[stampSize:][:int(length)-shared]...)
}

// row codes r and its key, and reports whether the version is coded as a draft. One that is read then gets signature.
func (c *coder) row(r *Row, key *record.Key, signature *identity.Signature) (drafted bool) {
	seq := c.stamp(r, signature)
	c.times = append(make([]int64, 0, 8), 0, int64(record.EditOf(seq)))
	c.key(key, &r.Label)
	for i := range sized(c, &r.Words) {
		c.word(&r.Words[i])
	}
	drafted = c.version(&r.Version, record.Draft{Key: *key, Seq: seq}, *signature)
	number(&c.shape, &r.Stage)
	c.shape.flags(&r.Owed, &r.Mixed)
	c.seq(&r.Top, seq)
	c.seq(&r.Reached, seq)
	for _, t := range []*int64{&r.Keep, &r.Ends, &r.Lapses, &r.Contested} {
		instant(c, t)
	}
	for i := range sized(c, &r.Shows) {
		c.text(&r.Shows[i])
	}
	return drafted
}

// stamp codes the version's number and the start of its signature, and returns the number. The last edit stands in
// for a row that has no version.
func (c *coder) stamp(r *Row, signature *identity.Signature) uint64 {
	var stamp [stampSize]byte
	binary.BigEndian.PutUint64(stamp[:], record.SeqOf(r.lastEdit(), 0))
	if !r.Version.IsZero() {
		binary.BigEndian.PutUint64(stamp[:], r.Version.Seq())
		binary.BigEndian.PutUint16(stamp[stampSize-checkSize:], r.Version.Check())
	}
	c.own.raw(stamp[:])
	copy(signature[:], stamp[stampSize-checkSize:])
	return binary.BigEndian.Uint64(stamp[:])
}

// key leaves out a key that follows from its label. That is then a multihash, which begins as many others do.
func (c *coder) key(key *record.Key, label *[]byte) {
	follows := !c.own.reading && *key == record.ProvidersOf(*label)
	c.shape.flags(&follows)
	b := sized(c, label)
	c.shape.raw(b[:min(len(b), sharedLabel)])
	c.own.raw(b[min(len(b), sharedLabel):])
	if !follows {
		number(&c.shape, &key.Kind)
		c.own.raw(key.Hash[:])
	} else if c.own.reading {
		*key = record.ProvidersOf(b)
	}
}

func (c *coder) word(w *Word) {
	number(&c.shape, &w.Writer)
	instant(c, &w.Edit)
	number(&c.shape, &w.insists)
	c.shape.flags(&w.undated)
	for i := range sized(c, &w.Offers) {
		o := &w.Offers[i]
		c.addresses(&o.Addresses)
		number(&c.shape, &o.Lifetime)
		c.shape.flags(&o.Renew, &o.Partial, &o.Inherited)
		instant(c, &o.Until)
		number(&c.shape, &o.Carried)
		c.text(&o.Client)
		c.text(&o.Source)
		c.text(&o.Note)
	}
}

// seq codes a number that is mostly 0 or the version's.
func (c *coder) seq(n *uint64, version uint64) {
	same, other := *n == version, *n != version && *n != 0
	c.shape.flags(&same, &other)
	behind := version - *n
	if same {
		behind = 0
	} else if other {
		number(&c.own, &behind)
	}
	if c.own.reading {
		*n = version - behind
	}
}

// version codes v as a draft if that gives the same bytes again, which one of an earlier protocol does not, and
// otherwise whole. d has the key and the number.
func (c *coder) version(v *record.Record, d record.Draft, signature identity.Signature) (drafted bool) {
	if !v.IsZero() {
		d = v.Draft()
		again, _ := d.WithSignature(v.Signature())
		drafted = again == *v
	}
	c.shape.flags(&drafted)
	if !drafted {
		c.whole(v)
		return false
	}
	c.draft(&d)
	if c.own.reading {
		read, err := d.WithSignature(signature)
		*v, c.own.short = read, c.own.short || err != nil
	}
	return true
}

func (c *coder) whole(v *record.Record) {
	signed := []byte(v.Signed())
	c.own.raw(sized(c, &signed))
	if c.own.reading && len(signed) > 0 {
		read, err := record.Parse(string(signed))
		*v, c.own.short = read, c.own.short || err != nil
	}
}

func (c *coder) draft(d *record.Draft) {
	c.shape.raw(d.Owner[:])
	c.time(&d.Issued)
	c.time(&d.Expires)
	c.time(&d.Keep)
	c.shape.flags(&d.Withdrawn)
	for i := range d.IPs {
		var b []byte
		if !c.shape.reading {
			b, _ = d.IPs[i].MarshalBinary() // It cannot fail.
		}
		c.shape.raw(sized(c, &b))
		c.shape.short = d.IPs[i].UnmarshalBinary(b) != nil || c.shape.short
	}
	for i := range sized(c, &d.Claims) {
		claim := &d.Claims[i]
		number(&c.shape, &claim.Writer)
		instant(c, &claim.Edit)
		number(&c.shape, &claim.Lifetime)
		c.time(&claim.Until)
		c.addresses(&claim.Addresses)
	}
}

func (c *coder) time(t *time.Time) {
	millis := record.Millis(*t)
	instant(c, &millis)
	if millis > 0 {
		*t = time.UnixMilli(int64(millis))
	}
}
