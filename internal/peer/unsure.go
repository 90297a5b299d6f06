package peer

import "errors"

// Sybils answer whatever happens. So when honest peers do not, those who are left
// can pass for the whole network. These are the signs of that which a peer can see.
var (
	errUnintroduced = errors.New("most of the peers that this node started from do not answer, and the rest may be hiding the network from it")
	errLiars        = errors.New("most of the peers that this node knows have lied to it")
)

// unsure returns why the peers that answer may be no fair sample of those that are there.
func (p *Peer) unsure() error {
	switch {
	case !p.introduction.Over():
		return errUnintroduced
	case p.unmasking():
		return errLiars
	}
	return nil
}

func (p *Peer) checkIntroduction() {
	if p.joining.joined {
		for _, c := range p.sample(p.introduction.Retry(p.now), greeted) {
			p.ping(c, ignore)
		}
	}
}
