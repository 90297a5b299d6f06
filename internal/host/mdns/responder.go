package mdns

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"
	"golang.org/x/time/rate"
)

// The sections are those of RFC 6762.
const (
	// quiet is the least time between two multicast responses, however many ask (section 6).
	quiet = time.Second
	// announcements is how often all records are sent unasked after a start (section 8.3).
	announcements = 2
	// A shared record waits, since many hosts answer at once (section 6). So does the answer to a query
	// whose known answers go on in further datagrams (section 7.2). Both waits are up to spread longer.
	sharedWait, truncatedWait, spread = 20 * time.Millisecond, 400 * time.Millisecond, 100 * time.Millisecond
	// A plain DNS resolver, which does not hear of changes, may cache for plainLifetime seconds (section 6.7).
	// Such resolvers together get plainRate answers a second.
	plainLifetime, plainRate = 10, 20
)

// A responder decides what the peer says on one LAN, and when. It has no socket and no clock.
//
// It answers by multicast even where a querier would prefer unicast, which reaches only one of the programs that
// share the port on a machine (section 15.1).
type responder struct {
	zone *zone
	// owed has the records to be sent at due, each with the host that asked, or none if several did.
	owed map[*record]netip.Addr
	due  time.Time
	// rested is when the next response may be sent, and unannounced how many must still have all records.
	rested      time.Time
	unannounced int
	plain       *rate.Limiter
}

func newResponder(z *zone, now time.Time) *responder {
	return &responder{
		zone:        z,
		owed:        map[*record]netip.Addr{},
		due:         now,
		unannounced: announcements,
		plain:       rate.NewLimiter(plainRate, plainRate),
	}
}

// hear takes a query. It returns a reply if the sender is a plain DNS resolver, which does not listen to the group.
func (r *responder) hear(now time.Time, query message, from netip.AddrPort) (reply []byte) {
	var answers []*record
	for _, q := range query.questions {
		for _, answer := range r.zone.answers(q) {
			if !slices.Contains(answers, answer) {
				answers = append(answers, answer)
			}
		}
	}
	if from.Port() != group.Port() {
		return r.plainReply(now, query, answers)
	}
	for record, asker := range r.owed {
		if asker == from.Addr() && len(query.questions) == 0 && knows(query, record) {
			delete(r.owed, record)
		}
	}
	for _, record := range answers {
		if !knows(query, record) {
			r.owe(record, from.Addr(), now.Add(wait(query, record)))
		}
	}
	return nil
}

// knows says whether the sender of a query has a record, with at least half of its life left (section 7.1).
func knows(query message, r *record) bool {
	return slices.ContainsFunc(query.records, func(known dns.Resource) bool {
		return known.Header.TTL >= lifetime/2 && r.is(known)
	})
}

func wait(query message, r *record) time.Duration {
	switch {
	case query.Truncated:
		return truncatedWait + rand.N(spread)
	case r.shared() || len(query.questions) > 1:
		return sharedWait + rand.N(spread)
	}
	return 0
}

// owe adds a record to the next response. No query puts that off, so a flood of them silences nobody.
func (r *responder) owe(record *record, asker netip.Addr, due time.Time) {
	if _, pending := r.next(); !pending || due.Before(r.due) {
		r.due = due
	}
	if other, ok := r.owed[record]; ok && other != asker {
		asker = netip.Addr{}
	}
	r.owed[record] = asker
}

func (r *responder) plainReply(now time.Time, query message, answers []*record) []byte {
	if len(answers) == 0 || !r.plain.AllowN(now, 1) {
		return nil
	}
	m := response(answers, func(r *record) dns.Resource { return r.resource(plainLifetime) })
	m.ID, m.Questions = query.ID, query.questions
	return pack(m)
}

// next returns when speak will have something to say, if it will.
func (r *responder) next() (at time.Time, pending bool) {
	at = r.due
	if at.Before(r.rested) {
		at = r.rested
	}
	return at, len(r.owed) > 0 || r.unannounced > 0
}

// speak returns the response that is due to the group, if any.
func (r *responder) speak(now time.Time) []byte {
	if at, pending := r.next(); !pending || now.Before(at) {
		return nil
	}
	var answers []*record
	if r.unannounced > 0 {
		r.unannounced--
		for _, record := range r.zone.records {
			r.owed[record] = netip.Addr{}
		}
	}
	for _, record := range slices.Concat(r.zone.records, r.zone.denials) {
		if _, ok := r.owed[record]; ok {
			answers = append(answers, record)
		}
	}
	clear(r.owed)
	r.rested = now.Add(quiet)
	return pack(response(answers, forGroup))
}

// forGroup marks the records that only this peer has, so that they replace what caches had (section 10.2).
func forGroup(r *record) dns.Resource {
	resource := r.resource(lifetime)
	if !r.shared() {
		resource.Header.Class |= classFlag
	}
	return resource
}

// goodbye has caches drop the peer's records (section 10.1).
func (r *responder) goodbye() []byte {
	return pack(response(r.zone.own(), func(r *record) dns.Resource { return r.resource(0) }))
}

// question asks who else is there. It names this peer as known, which then does not answer itself.
func (r *responder) question() []byte {
	return pack(dns.Message{
		Questions: []dns.Question{{Name: r.zone.pointer.name, Type: dns.TypePTR, Class: dns.ClassINET}},
		Answers:   []dns.Resource{r.zone.pointer.resource(lifetime)},
	})
}
