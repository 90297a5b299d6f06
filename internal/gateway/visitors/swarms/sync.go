package swarms

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// A swarm is synced when a sample of its visitors is published and its members are looked up. That costs a thousand
// times what an announce does, so the table says which swarms need it most.

const (
	// Refresh is how often each swarm is synced, if the node can afford it. A sample lasts for an Interval.
	Refresh = Interval * 2 / 3
	// A swarm that has changed is synced again after so many rounds.
	eagerRounds, smallSwarm = 4, 50
	// A member is looked up again so many rounds before its record ends, since it has mostly been renewed by then.
	recheckRounds = 2

	intervalRounds, lifeRounds = uint32(Interval / Round), uint32(Lifetime / Round)
	// SampleSize is as many addresses of one owner as a member's tracker passes on.
	SampleSize = 4
)

// A Sample has some of a swarm's public visitors.
type Sample struct {
	Peers   []netip.AddrPort
	HasSeed bool
}

// Members are those that a lookup has found.
type Members struct {
	Seeds, Downloaders []netip.AddrPort
	// Left is how long each one's record lasts. None is given out for longer than an Interval.
	Left map[netip.AddrPort]time.Duration
	// Owners has those whose records name each one.
	Owners map[netip.AddrPort][]record.Tag
	// IsSettled says that the lookup has no doubt.
	IsSettled bool
}

type claim struct {
	hash Hash
	need float64
}

// Skip counts a time without sweeps, such as a sleep of the machine. The next Sweep forgets those whose time is up.
func (t *Table) Skip(d time.Duration) { t.round.Add(uint32(min(max(d, 0), Lifetime) / Round)) }

// Sweep ends a round. It forgets the visitors who have been silent for a Lifetime, and returns at most so many swarms
// that are due to be synced, the neediest first.
func (t *Table) Sweep(most int) (due []Hash) {
	round := t.round.Add(1)
	var claims []claim
	least := 0.0
	keepBest := func() {
		slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.need, a.need) })
		if len(claims) > most {
			claims, least = claims[:most], claims[most].need
		}
	}
	for i := range t.shards {
		sh := &t.shards[i]
		sh.Lock()
		for hash, s := range sh.swarms {
			if !s.expire(round, t.room) {
				delete(sh.swarms, hash)
				t.room.give(s.founder, swarmCost)
			} else if need := t.needOf(s, round); need > least {
				claims = append(claims, claim{hash, need})
			}
		}
		sh.Unlock()
		if len(claims) > 2*most {
			keepBest()
		}
	}
	keepBest()
	for _, c := range claims {
		due = append(due, c.hash)
	}
	return due
}

// expire reports whether s is still to be kept. One that is empty stays until its last sample has run out. Its founder
// pays for it meanwhile, and so cannot get first looks by leaving and coming back.
func (s *swarm) expire(round uint32, r *room) (isKept bool) {
	before := s.size()
	s.public.expire(round, r.release)
	s.local.expire(round, r.release)
	if s.size() < before {
		s.noteChange(false)
	}
	s.members.expire(round, func([]byte) {})
	if s.members.size() == 0 {
		s.members, s.sponsors = nil, nil
	}
	if s.recheck != 0 && round >= s.recheck {
		s.hasChanged, s.recheck = s.hasChanged || s.size() > 0, 0
	}
	return s.size() > 0 || round-s.synced <= intervalRounds
}

func (c *crowd) expire(round uint32, gone func(peer []byte)) {
	for i := 0; c != nil && i < 4; i++ {
		if l := c.list(i/2, i%2); *l.entries != nil {
			l.expire(round, gone)
		}
	}
}

func (s *swarm) size() int { return s.public.size() + s.local.size() }

// needOf is 0 for a swarm that is not due. It is divided by its founder's use, so that an address which invents
// thousands of swarms gets no more turns for them than another does for its one.
func (t *Table) needOf(s *swarm, round uint32) float64 {
	age, size := round-s.synced, s.size()
	isEager := s.hasChanged && age >= eagerRounds
	if !isEager && (age < t.refresh || size == 0) {
		return 0
	}
	return float64(age) * float64(1+min(size, smallSwarm)) / float64(t.room.used(s.founder))
}

// BeginSync notes that a swarm is being synced, and returns its sample. That stays the same within a Refresh while few
// come and go, so it is seldom published anew. In the next it is another, in case those could not be reached.
func (t *Table) BeginSync(hash Hash) (sample Sample) {
	sh, s := t.lock(&hash)
	defer sh.Unlock()
	if s == nil {
		return sample
	}
	s.synced, s.hasChanged, s.sampled = t.round.Load(), false, [SampleSize]uint16{}
	turn := int(s.synced / t.refresh)
	for i := 0; i < SampleSize*4 && len(sample.Peers) < SampleSize; i++ {
		version, role, nth := i/2%2, seed-i%2, i/4
		if l := s.public.list(version, role); nth < l.len() {
			peer := l.peer((turn*SampleSize + nth) % l.len())
			s.sampled[len(sample.Peers)] = t.order.print(peer)
			sample.Peers = append(sample.Peers, addressOf(peer))
			sample.HasSeed = sample.HasSeed || role == seed
		}
	}
	slices.SortFunc(sample.Peers, netip.AddrPort.Compare)
	return sample
}

// SetMembers replaces those of a swarm. It leaves out any that are its visitors too.
func (t *Table) SetMembers(hash Hash, members Members) {
	sh, s := t.lock(&hash)
	defer sh.Unlock()
	if s == nil {
		return
	}
	found, round, soonest := new(crowd), t.round.Load(), intervalRounds
	s.sponsors = nil
	for role, peers := range [...][]netip.AddrPort{downloader: members.Downloaders, seed: members.Seeds} {
		for _, at := range peers {
			// It is dated back so far that it expires, as a visitor would, when its record does.
			left := uint32(min(max(members.Left[at], 0), Interval) / Round)
			v := visitorAt(at, t.order, round+left-lifeRounds-1)
			if !s.public.has(&v) && !found.has(&v) {
				soonest = min(soonest, left)
				place, _ := found.list(v.version, role).search(&v)
				found.list(v.version, role).insert(place, &v)
				for _, owner := range members.Owners[at] {
					s.sponsors = append(s.sponsors, sponsor{owner, t.order.print(v.bytes())})
				}
			}
		}
	}
	s.members, s.settledEnd, s.recheck = nil, 0, 0
	if members.IsSettled {
		s.settledEnd = round + intervalRounds
	}
	if found.size() > 0 {
		s.members, s.recheck = found, round+max(soonest, recheckRounds+1)-recheckRounds
	} else if !s.isLookedUp {
		s.recheck = round + eagerRounds // Another tracker may have begun the swarm at the same moment.
	}
	s.isLookedUp = true
}

func (c *crowd) has(v *visitor) bool {
	_, isDownloader := c.list(v.version, downloader).search(v)
	_, isSeed := c.list(v.version, seed).search(v)
	return isDownloader || isSeed
}
