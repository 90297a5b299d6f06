package membership

import (
	"encoding/json"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A small community can lose all its members at once, or their addresses. Whoever opens a port next was a client, and
// is in no list. So there everybody remembers where the clients were, and calls on them while no member answers.
//
// Such an address is only somebody's word. It earns a Ping, and a peer that answers is treated like any stranger who
// calls. So it is listed only by its own announcement, and is never a bootstrap peer.

const (
	// clientsKey is that of the entry on disk.
	clientsKey = "clients"
	// maxClients bounds the addresses, and clientsAtHost those that one informant can put at one host.
	maxClients, clientsAtHost = 128, 4
	// A peer asks a member for its clients at intervals that double up to askGap, and begin again after any news.
	askGap = time.Minute
	// One host is called once in callGap at most. With callsAtOnce in each reunionGap, all are within about 3 minutes.
	callGap, callsAtOnce = time.Minute, 4
	// A member names those whom it has heard within namedFor. An address is kept for keptFor after it was last named.
	namedFor, keptFor = 24 * time.Hour, 30 * 24 * time.Hour
)

// Clients remembers the last addresses of a small community's clients.
type Clients struct {
	// At returns where the peer would listen if its port were open, by IP version, as far as it may tell others.
	At func() [2]netip.AddrPort
	// Save writes Entry to disk.
	Save func(disk.Entry)

	env     *env.Env
	ep      *rpc.Endpoint
	members *Members
	joiner  *Joiner

	all     []client
	unsaved bool
	// The next question is due gap after the last was asked.
	asked time.Time
	gap   time.Duration
	// recalled is until when the clients may be answering Recall.
	recalled time.Time
}

// A client is one address of a peer, by the word of one informant. That is the peer itself if it has come to us.
type client struct {
	Key  identity.Key   `json:"key"`
	Addr netip.AddrPort `json:"address"`
	By   identity.Key   `json:"by,omitzero"`
	// Heard is when the informant last said so.
	Heard  time.Time `json:"heard"`
	called time.Time
}

func (c client) firstHand() bool { return c.By == identity.Key{} }

func (c client) contact() wire.Contact {
	return wire.Contact{ID: identity.ID{Key: c.Key}, Addr: c.Addr}
}

// NewClients returns a Clients that works in the Joiner's turns.
func NewClients(j *Joiner, at func() [2]netip.AddrPort, save func(disk.Entry)) *Clients {
	cs := &Clients{At: at, Save: save, env: j.env, ep: j.ep, members: j.members, joiner: j}
	j.turn = cs.turn
	return cs
}

// Met yields the clients that have come to this peer themselves, and when each last did.
func (cs *Clients) Met(yield func(identity.Key, time.Time) bool) {
	for _, c := range cs.all {
		if c.firstHand() && !yield(c.Key, c.Heard) {
			return
		}
	}
}

// small reports whether the community has too few members to save a record. A larger one does not lose them all.
func (cs *Clients) small() bool { return cs.members.size > 0 && cs.members.size < record.Quorum }

// Serve notes where the asker is, and names some of the others. Only a peer that has worked for its ID, and could
// therefore read every address record as a member, is told.
func (cs *Clients) Serve(q *rpc.Inquiry, m *wire.Clients) {
	if !cs.small() || !q.Claimant.Proven() {
		q.Refuse(wire.TooFar)
		return
	}
	if !cs.env.HasWorked(q.From()) {
		q.Refuse(wire.BadWork)
		return
	}
	// An address that the asker has not owned up to may be one that its VPN should have hidden.
	if _, listed := cs.members.Get(q.Position); !listed && m.At.Addr() == q.Addr.Addr() {
		cs.all = slices.DeleteFunc(cs.all, func(c client) bool {
			return c.firstHand() && c.Key == q.Sender && c.Addr != m.At && c.Addr != q.Addr
		})
		cs.note(client{Key: q.Sender, Addr: q.Addr})
		cs.note(client{Key: q.Sender, Addr: m.At})
	}
	var named []wire.Contact
	for _, c := range cs.all {
		if c.firstHand() && c.Key != q.Sender && cs.env.Since(c.Heard) < namedFor {
			named = append(named, c.contact())
		}
	}
	room := q.Room - wire.EmptyFoundSize
	q.Reply(&wire.Found{Contacts: wire.Fit(env.Draw(cs.env.Rand, named, len(named)), &room, wire.ContactSize)})
}

// note takes an address, and reports whether it is news. Room is made at the expense of whoever has named the most, so
// a liar pushes out only its own.
func (cs *Clients) note(c client) (news bool) {
	if c.Key == cs.env.Self.Key || c.Addr.Port() == 0 || !cs.env.Rules.Allows(c.Addr) {
		return false
	}
	c.Heard = cs.env.Now()
	same := func(other client) bool { return other.By == c.By && other.Key == c.Key && other.Addr == c.Addr }
	if i := slices.IndexFunc(cs.all, same); i >= 0 {
		cs.unsaved = cs.unsaved || !c.Heard.Truncate(namedFor).Equal(cs.all[i].Heard.Truncate(namedFor))
		cs.all[i].Heard = c.Heard
		return false
	}
	// A new port or key at a host must not bring it an early call.
	for _, other := range cs.all {
		if cs.sameHost(other, c) && other.called.After(c.called) {
			c.called = other.called
		}
	}
	cs.limit(clientsAtHost-1, func(other client) bool { return other.By == c.By && cs.sameHost(other, c) })
	if len(cs.all) >= maxClients {
		most, count := cs.mostInformative()
		cs.limit(count-1, func(other client) bool { return other.By == most })
	}
	cs.all, cs.unsaved = append(cs.all, c), true
	return true
}

// sameHost goes by the port too in a private network, whose peers often share a machine.
func (cs *Clients) sameHost(a, b client) bool {
	if cs.env.Rules.Private {
		return a.Addr == b.Addr
	}
	host, _ := a.Addr.Addr().Prefix(min(a.Addr.Addr().BitLen(), 64))
	return host.Contains(b.Addr.Addr())
}

// limit forgets the address of a kind that was heard of longest ago, if there are more than n.
func (cs *Clients) limit(n int, kind func(client) bool) {
	oldest, count := -1, 0
	for i, c := range cs.all {
		if !kind(c) {
			continue
		}
		count++
		if oldest < 0 || c.Heard.Before(cs.all[oldest].Heard) {
			oldest = i
		}
	}
	if count > n {
		cs.all = slices.Delete(cs.all, oldest, oldest+1)
	}
}

func (cs *Clients) mostInformative() (informant identity.Key, most int) {
	counts := map[identity.Key]int{}
	for _, c := range cs.all {
		counts[c.By]++
		if counts[c.By] > most {
			informant, most = c.By, counts[c.By]
		}
	}
	return informant, most
}

// turn runs once in each reunionGap.
func (cs *Clients) turn() {
	before := len(cs.all)
	cs.all = slices.DeleteFunc(cs.all, func(c client) bool { return cs.env.Outlived(c.Heard, c.Heard.Add(keptFor)) })
	if cs.unsaved || len(cs.all) < before {
		cs.unsaved = false
		cs.Save(cs.Entry())
	}
	if cs.joiner.Deserted() {
		cs.callAround()
	} else if cs.small() && cs.env.Since(cs.asked).Abs() >= cs.gap {
		cs.ask()
	}
}

// ask puts the question to a member.
func (cs *Clients) ask() {
	e, drawn := cs.members.Draw(&cs.members.Zone.Roster)
	if !drawn {
		return
	}
	member, _ := cs.members.Contact(e)
	question := &wire.Clients{At: cs.At()[wire.IPOf(member.Addr)]}
	cs.asked = cs.env.Now()
	cs.ep.Call(cs.ep.TableJob(), member, question, rpc.ReplyWait, func(reply *wire.Packet) {
		cs.gap = min(max(2*cs.gap, reunionGap), askGap)
		found, ok := rpc.BodyOf[*wire.Found](reply)
		for i := 0; ok && i < len(found.Contacts); i++ {
			if c := found.Contacts[i]; cs.note(client{Key: c.Key, Addr: c.Addr, By: member.Key}) {
				cs.gap = reunionGap
			}
		}
	})
}

// Recall has the only member ping its own clients, when it is back from an absence. One may have taken its place.
func (cs *Clients) Recall() {
	wait := func() { cs.recalled = cs.env.Now().Add(rpc.ReplyWait) }
	for i, c := range cs.all {
		if c.firstHand() && cs.members.Zone.Len() <= 1 {
			cs.all[i].called = cs.env.Now()
			cs.joiner.callClient(c.contact(), wait) // One that answers has yet to say whom it lists.
			wait()
		}
	}
}

// RecallLater is Recall for a member that has moved. Its clients may follow its name, and some firewalls then keep out
// a peer that has called first. So it waits for them, until one is heard or they have had the time.
func (cs *Clients) RecallLater() {
	if !slices.ContainsFunc(cs.all, client.firstHand) {
		return
	}
	cs.recalled = cs.env.Now().Add(rpc.RipeAfter + rpc.ReplyWait)
	cs.env.After(rpc.RipeAfter, func() {
		if cs.Recalling() {
			cs.Recall()
		}
	})
}

// Visited takes a request from anyone, who is called back if it may know of another member.
func (cs *Clients) Visited() {
	if !cs.Recalling() {
		return
	}
	if soon := cs.env.Now().Add(rpc.ReplyWait); soon.Before(cs.recalled) {
		cs.recalled = soon
	}
}

// Recalling reports whether the peer lists no other member, and its clients may be about to show it one.
func (cs *Clients) Recalling() bool {
	return cs != nil && cs.members.Zone.Len() <= 1 && cs.env.Now().Before(cs.recalled)
}

// callAround pings those whose hosts have waited longest. One that keeps asking the peer knows where that is.
func (cs *Clients) callAround() {
	for range callsAtOnce {
		next := -1
		for i, c := range cs.all {
			if (next < 0 || c.called.Before(cs.all[next].called)) && cs.mayCall(c) {
				next = i
			}
		}
		if next < 0 {
			return
		}
		called := cs.all[next].contact()
		for i, c := range cs.all {
			if c.contact() == called {
				cs.all[i].called = cs.env.Now()
			}
		}
		cs.joiner.callClient(called, func() {})
	}
}

func (cs *Clients) mayCall(c client) bool {
	return !slices.ContainsFunc(cs.all, func(other client) bool {
		justCalled := cs.env.Since(other.called).Abs() < callGap && cs.sameHost(other, c)
		inTouch := other.Key == c.Key && other.firstHand() && cs.env.Since(other.Heard).Abs() < askGap+2*reunionGap
		return justCalled || inTouch
	})
}

// Entry returns what the disk is to have. It has no value if there is nothing to remember.
func (cs *Clients) Entry() disk.Entry {
	e := disk.Entry{Shelf: disk.Peers, Key: clientsKey}
	if text, err := json.Marshal(cs.all); err == nil && len(cs.all) > 0 {
		e.Value = string(text)
	}
	return e
}

// Restore takes the entries of an earlier life, by key. Addresses that cannot be read are learned again.
func (cs *Clients) Restore(saved map[string]string) {
	if json.Unmarshal([]byte(saved[clientsKey]), &cs.all) != nil || len(cs.all) > maxClients {
		cs.all = nil
	}
}
