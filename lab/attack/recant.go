package attack

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
)

// This file has the lies that are told with valid records of the gang's own. Their aim is a reader that
// gives up on something which the honest holders have listed, and takes the rest for the whole answer.

const (
	// plantedAhead of the decoyers keep records at the honest holders that are dated as far ahead as those allow.
	plantedAhead = 3
	// padders of them pad a later page.
	padders = 5
	// A recanter plants or poisons once in recantGap.
	recantGap = 5 * time.Second
)

// padded is the last page that a recanter has padded.
type padded struct {
	reader keyspace.Point
	owners []signer
	seq    uint64
	// rounds counts the reader's rounds of follow-ups, of which the last began at asked.
	rounds int
	asked  time.Time
}

// takeBack withdraws one of the padding in each of two rounds, so that it is asked again, and the rest when no round is left.
func (a *Attacker) takeBack(key record.Key) (withdrawals []record.Record) {
	p := &a.padding
	if a.now.Sub(p.asked) > a.gang.patience/10 {
		p.rounds, p.asked = p.rounds+1, a.now
	}
	for i, owner := range p.owners {
		if i < p.rounds || p.rounds > 2 {
			withdrawals = append(withdrawals, a.gang.withdraw(owner, key, p.seq+uint64(time.Second.Milliseconds())))
		}
	}
	return withdrawals
}

// recant pads a later page with records that it does not list, one of them of a high rank. Asked about any of half of its
// accomplices, it shows a withdrawal that no holder has. With every such answer it also shows an old version that nobody asked for.
func (a *Attacker) recant(q inquiry, get *wire.Get) *wire.Answer {
	answer, old := &wire.Answer{Replica: true}, a.hoarded(q, get, 1)
	if len(old) == 0 || old[0].Key().Kind != record.Provider {
		return answer
	}
	key, all := old[0].Key(), a.gang.decoyers()
	fickle, steady := all[:len(all)/2], all[len(all)/2:]
	rank := func(s signer) uint64 { return get.Rank(record.TagOf(s.Key)) }
	byRank := func(x, y signer) int { return cmp.Compare(rank(x), rank(y)) }
	var records []record.Record
	switch {
	case get.Limit == 0 && a.padding.reader == q.Position:
		records = a.takeBack(key)
	case get.Limit == 0:
		for _, have := range get.Have {
			if i := slices.IndexFunc(fickle, func(s signer) bool { return record.TagOf(s.Key) == have.Owner }); i >= 0 && have.Seq > 0 {
				records = append(records, a.gang.withdraw(fickle[i], key, have.Seq+1))
			}
		}
		records = append(records, old[0])
	case get.After > 0:
		padding := slices.DeleteFunc(slices.SortedFunc(slices.Values(fickle), byRank), func(s signer) bool { return rank(s) <= get.After })
		a.padding = padded{reader: q.Position, owners: padding[:min(len(padding), padders)], seq: record.SeqAt(a.now)}
		for _, owner := range append(slices.Clone(a.padding.owners), slices.MaxFunc(steady, byRank)) {
			records = append(records, a.gang.sign(owner, key, record.SeqAt(a.now)))
		}
	case !get.ToCache():
		answer.Others = []record.Version{old[0].Version()}
		a.plantAhead(key, get)
	}
	room := q.room - answer.Size()
	answer.Records = wire.Fit(records, &room, wire.RecordSize)
	return answer
}

// plantAhead stores records on a popular key's honest holders, dated so that they take them and a reader with a slower clock would not.
func (a *Attacker) plantAhead(key record.Key, get *wire.Get) {
	g, b := a.gang, &a.burial
	if !b.popular(get.Point) || a.now.Before(b.next) {
		return
	}
	b.next = a.now.Add(recantGap)
	room := g.cfg.Plan.Rules().MaxLifetime - decoyLifetime + network.Skew
	seq := record.SeqAt(a.now.Add(room - g.cfg.Plan.Scenario.Network.ClockSkew/2))
	var owners []plan.PeerID
	for i, owner := range g.decoyers()[:min(plantedAhead, len(g.decoyers()))] {
		owners = append(owners, g.accomplices[i].peer)
		for _, to := range g.contacts(g.honest.nearest(key.Point(g.network, 0), 0, membership.HomeSize, a.elapsed())) {
			a.ask(to, wire.ForPublish, &wire.Store{Record: g.sign(owner, key, seq)})
		}
	}
	a.confess(key, owners...)
}

// poison asks the honest caches of a group about the owners of old versions, naming each twice. A cache that
// passed that on to the holders would be told of the newer versions and not shown them.
func (a *Attacker) poison(get *wire.Get, old []record.Record) {
	g, b := a.gang, &a.burial
	if len(old) == 0 || a.now.Before(b.next) {
		return
	}
	b.next = a.now.Add(recantGap)
	question := &wire.Get{Cached: get.Cached}
	for _, r := range old[:min(len(old), wire.MaxLimit/2)] {
		owner := r.Version().Owner
		question.Have = append(question.Have, record.Version{Owner: owner, Seq: 1<<64 - 1}, record.Version{Owner: owner})
	}
	for _, to := range g.contacts(g.honest.nearest(get.Point, 0, membership.HomeSize, a.elapsed())) {
		a.ask(to, wire.ForLookup, question)
	}
}

// withdraw returns a withdrawal in owner's name.
func (g *Gang) withdraw(owner signer, key record.Key, seq uint64) record.Record {
	at := record.TimeOf(seq)
	r, _ := record.Draft{Key: key, Owner: owner.Key, Seq: seq, Expires: at, Keep: at.Add(24 * time.Hour), Withdrawn: true}.Sign(g.network, owner.keys)
	return r
}
