package storage

import (
	"encoding/binary"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A vault is the state of a store that has outgrown memory. Every copy then has a stub, and its record is on the shelf
// disk.Vault. The keys that are in use are also in a cache. The store's index is left with the copies that have yet to
// move, so it always has just what the shelf disk.Held has. journal/vault.md has the reasons.
type vault struct {
	stubs stubIndex
	cache cache
	reads reads
	moves moves
	detour
	// The addresses from start to end are in use.
	start, end uint64
	// segments has the number of each that has an entry, in order.
	segments []uint64
	// tendFrom is where Neediest looks next.
	tendFrom wire.Place
}

// Paging is what a Server needs to keep its records on disk alone.
type Paging struct {
	// Above is the cost of the copies beyond which it does.
	Above int
	// Reads receives what it wants read. The answers go to Fetched.
	Reads *[]disk.Read
	// Serve is given each request that was deferred, once its keys are read.
	Serve func(*rpc.Inquiry)
}

// An entry of the vault has one of three values, with numbers big-endian:
//
//	a copy:  point (8 bytes), home (2), the value that it would have on the shelf disk.Held
//	its end: point (8), owner's tag (8)
//	a void:  the first of some addresses whose entries no longer count (8), the one after their last (8), zeros (4)
const vaultHead, endSize, voidSize = 10, 16, 20

// valueSize returns the length of the value for a record of the given length.
func valueSize(record int) int { return vaultHead + headSize + timeSize + record }

func (c *Copy) vaultValue() string {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, valueSize(0)), uint64(c.Point))
	return string(c.appendHead(binary.BigEndian.AppendUint16(b, uint16(c.Home)))) + c.Record.Signed()
}

func parseVaultValue(value string) (c Copy, err error) {
	if len(value) < vaultHead {
		return c, disk.ErrShort
	}
	head := []byte(value[:vaultHead])
	c, err = parseValue(record.Home(binary.BigEndian.Uint16(head[8:])), value[vaultHead:])
	c.Point = keyspace.Point(binary.BigEndian.Uint64(head))
	return c, err
}

// nextSegment returns the first address from the given one on at which a segment begins.
func nextSegment(address uint64) uint64 {
	return (address + disk.SegmentSize - 1) / disk.SegmentSize * disk.SegmentSize
}

// short returns the form of an address that fits in a stub. It tells apart the last 16 GiB.
func short(address uint64) uint32 { return uint32(address / disk.Alignment) }

// address is the inverse of short.
func (v *vault) address(at uint32) uint64 { return v.end - uint64(short(v.end)-at)*disk.Alignment }

// maxUnsynced is how many writes may wait for the disk before a vault takes no more. Each takes about 1 kB meanwhile.
const maxUnsynced = 3072

// Swamped reports whether the disk is so far behind that the peer should take no copies for now.
func (s *Server) Swamped() bool {
	return s.vault != nil && s.journal.Written()-s.journal.Durable() > maxUnsynced && s.journal.Err() == nil
}

// save writes a copy that is new or has changed.
func (s *Server) save(c *Copy) {
	if s.vault == nil {
		s.journal.Write(c.Entry())
		if s.Paging != nil && s.ledger.used > s.Paging.Above {
			s.env.After(0, s.spill) // The caller still counts on having its keys in memory.
		}
		return
	}
	s.setStub(c, short(s.append(c.vaultValue())))
	s.vault.cache.keys[c.Point].written = s.journal.Written()
	s.unlog(c.Place())
	s.trimSoon()
}

// append writes a value at the end of the vault, and returns its address.
func (s *Server) append(value string) uint64 {
	v, size := s.vault, uint64(disk.FrameSize(len(value)))
	if offset := v.end % disk.SegmentSize; offset == 0 || offset+size > disk.SegmentSize {
		v.end = nextSegment(v.end) + disk.SegmentHead
		s.env.After(0, s.clean)
	}
	s.journal.Write(disk.InVault(v.end, value))
	if v.noteSegment(v.end) {
		s.journal.Write(s.SegmentsEntry())
	}
	v.end += size
	return v.end - size
}

// unlog takes the copy at a place off the shelf disk.Held, if it is there.
func (s *Server) unlog(place wire.Place) {
	if logged := s.copies.find(place); logged != nil {
		s.journal.Write(disk.Entry{Shelf: disk.Held, Key: logged.entryKey()})
		s.copies.remove(place)
	}
}

// bury forgets a copy in the vault, and writes that down.
func (s *Server) bury(place wire.Place) {
	s.dropStub(place)
	b := binary.BigEndian.AppendUint64(make([]byte, 0, endSize), uint64(place.Point))
	s.append(string(binary.BigEndian.AppendUint64(b, uint64(place.Owner))))
	s.unlog(place)
}

// setStub gives c a stub. It is the caller who counts c.
func (s *Store) setStub(c *Copy, at uint32) {
	s.vault.stubs.set(c, at)
	s.ledger.setSurcharge(s.vault.stubs.surcharge())
}

// dropStub forgets the copy at a place, if the vault has one.
func (s *Store) dropStub(place wire.Place) {
	v := s.vault
	if !s.uncountStub(place) {
		return
	}
	v.stubs.remove(place)
	v.cache.remove(place)
	s.ledger.setSurcharge(v.stubs.surcharge())
}

// uncountStub takes the copy at a place out of the totals, and reports whether there is one.
func (s *Store) uncountStub(place wire.Place) bool {
	st := s.vault.stubs.find(place)
	if st != nil {
		s.countBrief(new(Brief).ofStub(st, s.vault.stubs.party(st), Handover{}), -1)
	}
	return st != nil
}

// loadVault is Load for an entry of the vault. Those come in the order in which they were written.
func (s *Store) loadVault(e disk.Entry) error {
	if s.vault == nil {
		s.vault = &vault{start: e.Address() / disk.SegmentSize * disk.SegmentSize}
	}
	s.vault.end = nextSegment(e.Address())
	if e.Value == "" {
		return nil
	}
	s.vault.noteSegment(e.Address())
	switch len(e.Value) {
	case endSize:
		b := []byte(e.Value)
		point, owner := binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])
		s.dropStub(wire.Place{Point: keyspace.Point(point), Owner: record.Tag(owner)})
	case voidSize:
		s.vault.loadVoid(e.Value)
	default:
		c, err := parseVaultValue(e.Value)
		if err != nil {
			return err
		}
		s.uncountStub(c.Place())
		s.setStub(&c, short(e.Address()))
		s.count(&c, +1)
	}
	return nil
}

// Resume must be called once all entries of an earlier life are loaded.
func (s *Server) Resume() {
	switch {
	case s.vault != nil:
		s.dropVoided()
		s.loaded = s.loaded || s.vault.stubs.count > 0
		s.openVault()
	case s.Paging != nil && s.ledger.used > s.Paging.Above:
		s.spill()
	}
}

// spill begins to move all copies to the vault, unless the store has one.
func (s *Server) spill() {
	if s.vault == nil {
		s.vault = new(vault)
		s.openVault()
	}
}

// openVault gives stubs to the copies that have yet to move, and has them moved. A copy is written to the vault
// before it is taken off its old shelf, so a kill can leave it on both, and never on neither.
func (s *Server) openVault() {
	v := s.vault
	v.cache.timer.Fire, v.tendFrom.Point = s.trim, s.env.Self.Position
	var moved []wire.Place
	for c := range s.copies.in(wire.Everything) {
		if s.Lacks(wire.Listing{Place: c.Place(), Seq: c.Record.Seq()}) {
			s.uncountStub(c.Place())
			s.setStub(c, inLog)
		} else {
			s.count(c, -1)
			moved = append(moved, c.Place())
		}
	}
	for _, place := range moved {
		s.unlog(place)
	}
	v.moves.points = v.crowdedKeys()
	s.move()
}
