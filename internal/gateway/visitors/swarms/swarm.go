package swarms

import (
	"math/rand/v2"
	"slices"
)

// The roles of a peer.
const (
	downloader = iota
	seed
)

// A crowd has a list for each IP version and role.
type crowd [2][2][]byte

// nobody stands in for a crowd that a swarm lacks. It is never changed.
var nobody crowd

func (c *crowd) list(version, role int) list {
	if c == nil {
		c = &nobody
	}
	return list{&c[version][role], PeerSizes[version]}
}

func (c *crowd) count(role int) int {
	if c == nil {
		return 0
	}
	const stride4, stride6 = 4 + portSize + roundSize, 16 + portSize + roundSize
	return len(c[0][role])/stride4 + len(c[1][role])/stride6
}

func (c *crowd) size() int { return c.count(downloader) + c.count(seed) }

// A swarm is all who have one torrent.
type swarm struct {
	// public and local are its visitors. Most swarms have no local ones, and many no members.
	public         crowd
	local, members *crowd
	// sponsors are those of the members.
	sponsors []sponsor
	// completed counts the visitors who have finished their download.
	completed uint32
	// founder is the account that pays for it.
	founder uint32
	// synced is the round in which it was last taken to the network, and settledEnd that until which a lookup has
	// settled its members. recheck is shortly before the first of their records ends, or 0.
	synced, settledEnd, recheck uint32
	// sampled has the prints of the visitors who were then published.
	sampled [SampleSize]uint16
	// hasChanged says that there has since been a reason to sync it again.
	hasChanged bool
	// isLookedUp says that its members have been set before.
	isLookedUp bool
}

// noteChange comes before a visitor joins or leaves. A large swarm has peers enough, so most changes do not matter.
func (s *swarm) noteChange(matters bool) {
	s.hasChanged = s.hasChanged || matters || s.size() < smallSwarm
}

func (s *swarm) crowdFor(a *Announce) *crowd {
	if !a.IsLocal {
		return &s.public
	}
	if s.local == nil {
		s.local = new(crowd)
	}
	return s.local
}

// join reports whether there was room for v.
func (s *swarm) join(a *Announce, v *visitor, r *room) bool {
	role := downloader
	if a.IsSeed {
		role = seed
	}
	own, other := s.crowdFor(a).list(v.version, role), s.crowdFor(a).list(v.version, 1-role)
	at, found := own.search(v)
	if found {
		own.set(at, v)
		return true
	}
	if was, hasChangedRole := other.search(v); hasChangedRole {
		other.remove(was)
		if a.IsSeed && a.Event == Completed {
			s.completed++
		}
	} else if !r.take(r.accountOf(v.bytes()), costOf(v.bytes()), v.isTrusted) {
		return false
	}
	if displaced := own.displacedBy(v, at); displaced >= 0 {
		r.release(own.peer(displaced))
		own.remove(displaced)
		at, _ = own.search(v)
	}
	s.noteChange(a.IsSeed && s.public.count(seed) == 0)
	own.insert(at, v)
	return true
}

func (s *swarm) leave(a *Announce, v *visitor, r *room) {
	for _, role := range [...]int{downloader, seed} {
		l := s.crowdFor(a).list(v.version, role)
		if at, found := l.search(v); found {
			s.noteChange(slices.Contains(s.sampled[:], v.order.print(v.bytes())))
			l.remove(at)
			r.release(v.bytes())
		}
	}
}

// crowds returns those that a visitor may be told of.
func (s *swarm) crowds(isLocal bool) [3]*crowd {
	if isLocal {
		return [...]*crowd{s.members, s.local, &s.public}
	}
	return [...]*crowd{s.members, nil, &s.public}
}

func (s *swarm) counts(isLocal bool) Counts {
	counts := Counts{Completed: int(s.completed)}
	for _, c := range s.crowds(isLocal) {
		counts.Seeds += c.count(seed)
		counts.Downloaders += c.count(downloader)
	}
	return counts
}

// appendPeers gives a downloader both roles alike. A seed gets other seeds only if there are too few downloaders.
func (s *swarm) appendPeers(b []byte, a *Announce, version int, self []byte) []byte {
	end := len(b) + a.Want[version]*PeerSizes[version]
	lists := make([]list, 0, 6)
	for _, role := range [...]int{downloader, seed} {
		if a.IsSeed && role == seed {
			b, lists = appendFairly(b, end, lists, self), lists[:0]
		}
		for _, c := range s.crowds(a.IsLocal) {
			if l := c.list(version, role); len(*l.entries) > 0 {
				lists = append(lists, l)
			}
		}
	}
	return appendFairly(b, end, lists, self)
}

// appendFairly fills b up to end with an equal part from each list. The longer ones make up for what the shorter lack.
func appendFairly(b []byte, end int, lists []list, self []byte) []byte {
	slices.SortFunc(lists, func(a, b list) int { return len(*a.entries) - len(*b.entries) })
	for i, l := range lists {
		left, parts := (end-len(b))/l.size, len(lists)-i
		b = l.appendSome(b, rand.Uint32(), (left+parts-1)/parts, self)
	}
	return b
}
