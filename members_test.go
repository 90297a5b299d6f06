package lanternway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/version"
)

func TestMembersComeInPagesAndKeepTheirLastReplies(t *testing.T) {
	t.Parallel()
	nodes := testnet(t, 8).Nodes
	all := func() map[PeerKey]Member {
		members := map[PeerKey]Member{}
		for cursor, count := "", 0; ; {
			page, err := nodes[0].Members(t.Context(), 3, cursor)
			check(t, err)
			for _, m := range page.Members {
				members[m.Key] = m
			}
			if count += len(page.Members); count != len(members) || page.Total != len(nodes) {
				t.Fatalf("%d rows have %d members, of %d", count, len(members), page.Total)
			}
			if cursor = page.Next; cursor == "" {
				return members
			}
		}
	}
	var before map[PeerKey]Member
	eventually(t, "all answer", func() bool {
		before = all()
		return !slices.ContainsFunc(nodes, func(n *Node) bool { return !before[n.key].Answers })
	})
	for _, n := range nodes {
		if m := before[n.key]; m.Release != version.String() || !slices.Equal(m.Addresses, []netip.AddrPort{n.addr}) {
			t.Errorf("the member at %v is %+v", n.addr, m)
		}
	}
	check(t, nodes[1].Close())
	was, is := before[nodes[1].key], all()[nodes[1].key]
	if is.Answers || is.Release != was.Release || is.LastHeard.Before(was.LastHeard) {
		t.Errorf("a member that has stopped was %+v, and is %+v", was, is)
	}
	if _, err := nodes[0].Members(t.Context(), 3, "x"); !errors.Is(err, ErrInvalid) {
		t.Errorf("a bad cursor gives %v", err)
	}
}

func TestAReleaseIsOneWordOfPlainText(t *testing.T) {
	if got := plainRelease("v1 \x1b[2J\n\u202e\xff<b>"); got != "v1??[2J???<b>" {
		t.Errorf("it is %q", got)
	}
}

// sightingsOf returns an announcement of each of so many members, and a later heartbeat of every tenth.
func sightingsOf(members int, now time.Time) (sightings []dht.Sighting) {
	at := netip.MustParseAddrPort("192.0.2.1:7500")
	for i := range members {
		s := dht.Sighting{At: now.Add(-time.Minute), Announced: [2]netip.AddrPort{at}}
		s.Key = sha256.Sum256(fmt.Append(nil, i))
		if sightings = append(sightings, s); i%10 == 0 {
			sightings = append(sightings, dht.Sighting{Contact: s.Contact, At: now.Add(time.Hour)})
		}
	}
	return sightings
}

func TestEachOfTenThousandMembersIsListedOnce(t *testing.T) {
	now, lost := time.Now(), PeerKey{}
	known := mergeSightings(sightingsOf(10_000, now), []PeerKey{lost}, PeerKey{1}, [2]netip.AddrPort{}, now)
	var placed, justHeard int
	for _, m := range known {
		if placed += len(m.Addresses); m.LastHeard.Equal(now) {
			justHeard++
		}
	}
	if len(known) != 10_002 || placed != 10_000 || justHeard != 1000 || !known[0].Awaited {
		t.Errorf("of %d, %d have addresses and %d were just heard; the first is %+v", len(known), placed, justHeard, known[0])
	}
}

func BenchmarkMergeSightings(b *testing.B) {
	for _, members := range []int{5, 10_000} {
		sightings := sightingsOf(members, time.Now())
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			for b.Loop() {
				mergeSightings(slices.Clone(sightings), nil, PeerKey{}, [2]netip.AddrPort{}, time.Now())
			}
		})
	}
}
