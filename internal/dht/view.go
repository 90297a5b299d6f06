package dht

import (
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
)

// View is the peer's view.Source.
func (p *Peer) View() view.View {
	if p.guide != nil {
		return p.guide.View()
	}
	v := p.roll.book.View()
	v.Link, v.Holding = p.linkState(), p.holding()
	v.Lost = p.Lost()
	v.Returning = p.repairer.MayBeOld()
	v.Witnesses = p.repairer.Witnesses(p.Role() == Client)
	v.Answered = p.ep.GotThrough
	return v
}

func (p *Peer) linkState() view.Link {
	switch {
	case p.watch.visited.IsZero() && p.roll.book.Empty():
		return view.Alone
	case p.ep.Shunned():
		return view.Shunned
	case p.env.Since(p.lastHeard()) > rpc.RipeAfter/2:
		return view.Deaf
	}
	return view.Connected
}

func (p *Peer) holding() view.Holding {
	switch {
	case p.roll.book.KnowsOnly(p.ep.Liar):
		return view.Misled
	case p.roll.joiner.AskingBack(), p.roll.clients.Recalling():
		return view.AskingBack
	case p.repairer.JustBehind() && p.Role() != Client:
		return view.CatchingUp
	}
	return view.Current
}
