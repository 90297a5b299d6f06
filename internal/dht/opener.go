package dht

import (
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Opener does the cryptography of replies before the peer is given them, so that a driver can spread it over several
// processors. It decides nothing: the peer makes every check as usual, and finds the results remembered. It is safe for
// concurrent use if the peer's keyring is.
type Opener struct {
	rules    network.Rules
	network  network.ID
	keys     identity.Keyring
	verdicts *identity.Verdicts
}

// Opener returns one for p.
func (p *Peer) Opener() *Opener {
	return &Opener{p.env.Rules, p.env.Network, p.env.Keys, p.env.Verdicts()}
}

// Opened gives the peer what an Opener has made of the datagram that it receives next. No box opens twice.
func (p *Peer) Opened(reply *wire.Packet) { p.ep.Opened = reply }

// Open returns a datagram's reply, or nil if the peer had better look at it. asked returns who was sent the request
// with an ID, and must do so only once, or that peer could have any number of signatures checked.
func (o *Opener) Open(now time.Time, datagram []byte, asked func(id uint64) (identity.Key, bool)) *wire.Packet {
	codec := wire.NewCodec(o.network, o.keys)
	h, err := codec.Peek(datagram)
	if err != nil || !h.Reply || h.Busy {
		return nil
	}
	sender, ok := asked(h.ID)
	if !ok {
		return nil
	}
	h.Sender = sender
	reply, err := codec.Open(h, datagram)
	if err != nil {
		return nil
	}
	o.verify(now, reply.Body)
	return reply
}

// verify checks the records in a reply, as far as the first that is bad, and reports whether there was none.
func (o *Opener) verify(now time.Time, body wire.Body) bool {
	switch body := body.(type) {
	case *wire.Bundled:
		for _, part := range body.Replies {
			if !o.verify(now, part.Body) {
				return false
			}
		}
	case *wire.Answer:
		for _, r := range body.Records {
			if r.Verify(now.Add(network.Skew), o.network, o.rules.MaxLifetime, o.keys) != nil {
				return false
			}
			if _, valid, _ := o.verdicts.Try(&o.rules.Puzzle, r.Owner()); !valid {
				return false
			}
		}
	}
	return true
}
