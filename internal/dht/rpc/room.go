package rpc

import "github.com/lanternway/lanternway/internal/wire"

// BulkRoom is Room for a request that is sent by the thousand, and so is not padded. If it shows a pass, its
// sender has received a reply at that address before, and it gets a whole datagram.
func (q *Inquiry) BulkRoom() int {
	if !q.Claimant.proven {
		return q.Room
	}
	return wire.Room(wire.MaxDatagram, q.Addr) - wire.Raise{Difficulty: 1}.Size()
}
