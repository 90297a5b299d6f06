package dht

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/light"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// ErrNotLight is New's error for a light client that is given the entries of a peer with an identity.
var ErrNotLight = errors.New("the folder is a node's, and a light client needs one of its own")

var errFewerThanLinked = errors.New("too few members answer for a network of the link's size, so they may all be fake; " +
	"if this goes on, get a new link")

var errNotBegun = errors.New("the link's peers answer, and know of no member yet; " +
	"lookups work once the first node has joined the founder")

var errGivenSilent = errors.New("a bootstrap peer has never answered, so the others may all be fake; " +
	"use a link, or leave that peer out")

// newLight is New for a light client. Its parts are those of any peer, but it gives
// them nobody to join through and never tells them of a reply, so all but the reader stay idle.
func newLight(now time.Time, cfg Config, saved iter.Seq[Entry]) (*Peer, error) {
	idle := cfg
	idle.Bootstrap, idle.Named = nil, nil
	p := assemble(now, idle)
	link := light.Link{Vouchers: append(slices.Clone(cfg.Founders), cfg.Inviter), Members: cfg.Members}
	p.guide = light.NewGuide(p.env, p.ep, p.table, link)

	finder := &p.reader.Finder
	finder.Directory, finder.Link = p.guide, p.guide
	finder.Vouchers, finder.Roll, finder.Panel = link.Vouchers, nil, p.guide
	p.ep.Serve, p.ep.Sent = func(*rpc.Inquiry) {}, p.guide.Sent
	p.ep.Replied = func(from wire.Contact, reply *wire.Packet) {
		if _, refused := reply.Body.(*wire.Refusal); !refused {
			p.noteClock()
		}
		if !reply.Busy && p.env.Rules.Allows(reply.To) {
			p.seenAt[wire.IPOf(reply.To)].Vote(reply.To)
		}
		p.guide.Replied(from, reply)
	}
	if err := p.restoreLight(saved); err != nil {
		return nil, err
	}
	p.guide.SetGiven(cfg.Bootstrap)
	return p, nil
}

func (p *Peer) restoreLight(saved iter.Seq[Entry]) error {
	peers, nodes := map[string]string{}, false
	var from origin
	for e := range saved {
		from.note(e)
		switch e.Shelf {
		case disk.Marks:
			if err := p.reader.Marks.Restore(e); err != nil {
				return fmt.Errorf("%w among the %v: %w", ErrCorrupt, e.Shelf, err)
			}
		case disk.Peers:
			peers[e.Key] = e.Value
		default:
			nodes = true
		}
	}
	if err := from.check(p.env.Rules, p.env.Keys); err != nil {
		return err
	}
	if nodes || from.namesPeer() {
		return ErrNotLight
	}
	takeMarkers(peers) // They stay on the disk, for the node that may be minting there.
	if len(peers) == 0 {
		p.journal.Write(p.whose())
		return nil
	}
	p.env.RestoreUptime(peers[uptimeKey])
	if err := p.guide.Restore(peers); err != nil {
		return fmt.Errorf("%w among the %v: %w", ErrCorrupt, disk.Peers, err)
	}
	return nil
}

// lookedUp lets a light client remember whom a lookup has met.
func (p *Peer) lookedUp(a query.Answer) {
	if p.guide == nil {
		return
	}
	settled := a.Err == nil || errors.Is(a.Err, ErrNotFound)
	changed := p.guide.Ended(settled && !a.Attacked)
	if changed && p.journal.Err() == nil {
		p.journal.Write(p.guide.Entry())
	}
}

func (p *Peer) whyLightTimedOut() error {
	switch {
	case p.guide.ClockRefused():
		return fmt.Errorf("%w: %w", ErrTimedOut, publish.ErrClock)
	case p.guide.Unheard() > LookupTime:
		return fmt.Errorf("%w: %w", ErrTimedOut, ErrNoPeers)
	case p.guide.MissesGiven():
		return fmt.Errorf("%w: %w", ErrTimedOut, errGivenSilent)
	case p.guide.KnowsOfNoMember():
		return fmt.Errorf("%w: %w", ErrTimedOut, errNotBegun)
	case p.guide.Unvouched():
		return fmt.Errorf("%w: %w", ErrTimedOut, errFewerThanLinked)
	}
	return ErrTimedOut
}
