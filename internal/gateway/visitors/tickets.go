package visitors

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/dchest/siphash"
)

// ticketTime is how long a ticket lasts at least, as BEP 15 asks. It lasts for twice that at most.
const ticketTime = 2 * time.Minute

// tickets are BEP 15's connection IDs. Each is a keyed hash of the address that it was sent to, so one who shows it
// has proved that address, and the tracker need remember nothing.
type tickets struct {
	// keys has the present key, and the one before it.
	keys atomic.Pointer[[2]ticketKey]
}

type ticketKey [16]byte

func newTickets() *tickets {
	t := &tickets{}
	t.keys.Store(&[2]ticketKey{newTicketKey(), newTicketKey()})
	return t
}

func newTicketKey() (key ticketKey) {
	rand.Read(key[:])
	return key
}

func (t *tickets) rotate() { t.keys.Store(&[2]ticketKey{newTicketKey(), t.keys.Load()[0]}) }

func (t *tickets) issue(to netip.Addr) uint64 { return t.keys.Load()[0].of(to) }

func (t *tickets) proves(ticket uint64, from netip.Addr) bool {
	keys := t.keys.Load()
	return keys[0].of(from) == ticket || keys[1].of(from) == ticket
}

func (k *ticketKey) of(ip netip.Addr) uint64 {
	address := ip.As16()
	return siphash.Hash(binary.LittleEndian.Uint64(k[:]), binary.LittleEndian.Uint64(k[8:]), address[:])
}
