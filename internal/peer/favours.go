package peer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxFetches bounds the fetches that a reading has out, which may be two for each
	// peer of a home. It also bounds those that a peer makes for others, and
	// fetchesEach those for one source.
	maxFetches, fetchesEach = 64, 16
	// After a round of probes, a host is pinged on others' word once in pingGap.
	pingGap = time.Second
	// pingedHosts is how many are remembered. To have one forgotten, a flood must be
	// spread over that many.
	pingedHosts = 128
)

// favours are what a peer sends to a third party because a stranger asks it to.
type favours struct {
	fetching      []netip.AddrPort // a source for each fetch
	pinged        recent.Map[netip.AddrPort, limit.Debt]
	introductions uint64
}

// serveFetch goes one hop, and only to a contact of our own. Any further, and
// this would be a relay.
func (p *Peer) serveFetch(q inquiry, m *wire.Fetch) {
	f, source := &p.favours, p.gate.Source(q.from)
	holder, known := p.table.Has(m.From)
	others := slices.DeleteFunc(slices.Clone(f.fetching), func(s netip.AddrPort) bool { return s == source })
	if !known || len(f.fetching) == maxFetches || len(f.fetching)-len(others) == fetchesEach {
		q.refuse(wire.Busy)
		return
	}
	f.fetching = append(f.fetching, source)
	m.Get.Want = 0
	p.ask(&errand{purpose: wire.ForLookup}, holder, &m.Get, func(reply *wire.Packet) {
		i := slices.Index(f.fetching, source)
		f.fetching = slices.Delete(f.fetching, i, i+1)
		room, fetched := q.room-wire.EmptyAnswerSize, new(wire.Answer)
		if answer, ok := bodyOf[*wire.Answer](reply); ok {
			fetched.Records = wire.Fit(answer.Records, &room, wire.RecordSize)
		}
		q.reply(fetched)
	})
}

func (p *Peer) serveProbe(q inquiry) {
	if q.room >= wire.EmptyFoundSize+wire.PingSize {
		q.room -= p.request(p.rand.Uint64(), wire.ForTable, q.asker(), &wire.Knock{})
	}
	found := new(wire.Found)
	third, ok := p.table.Random(wire.IPOf(q.from))
	if lead := (wire.Lead{Contact: third}); ok && third.Key != q.Sender && p.rules.Allows(q.from) && q.room >= wire.EmptyFoundSize+wire.LeadSize(lead)+wire.PingSize {
		found.Leads = []wire.Lead{lead}
		p.ask(&errand{purpose: wire.ForTable, once: true}, third, &wire.Introduce{Contact: q.asker()}, ignore)
	}
	q.Serving = false // The allowance for a ping is spent.
	q.reply(found)
}

func (p *Peer) serveIntroduce(q inquiry, m *wire.Introduce) {
	f, host := &p.favours, p.gate.Source(m.Contact.Addr)
	if debt, _ := f.pinged.Get(host); p.rules.Allows(m.Contact.Addr) && q.room >= wire.PingSize && debt.Owed(p.now) < probes*pingGap {
		debt.Spend(p.now, pingGap)
		f.pinged.Put(host, debt)
		f.introductions++
		// Its reply is of no use to us, and would cost a puzzle check.
		p.request(p.rand.Uint64(), wire.ForTable, m.Contact, &wire.Find{})
	}
	q.Serving = false
	q.reply(&wire.Found{})
}
