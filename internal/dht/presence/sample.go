package presence

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file finds the witnesses for a check. One heartbeat ends a check, so it begins with a few witnesses from each
// of a few listers, and widens with every denial. Only the verdict "gone" needs whole lists. Honest listers
// nearly all have the same one, so each gives its digest, and a list is fetched once for all who have it.

const (
	// listers is how many peers are asked who the witnesses are, if our own list does not say. With half of the
	// members lying, one check in 2,000 hears no honest one.
	listers = 14
	// A check begins with so many of them, or with half as many witnesses from our own list. It is wide if its
	// caller waits for the first owner who is online.
	narrow, wide = 6, 12
	// Each denial has moreListers asked, and after manyDenials the check turns thorough.
	moreListers, manyDenials = 2, 6
	// fetchers is how many listers are asked for one list at a time, since one may have copied its digest.
	fetchers = 2
)

// A lead is a list that some listers have given the digest of.
type lead struct {
	digest uint64
	// backers counts them. unasked are those who have not been asked for the list, and out is how many are being.
	backers int
	unasked []wire.Contact
	out     int
	// roll is nil until one has sent it.
	roll *roll
}

// Digest returns what a lister says of a list in place of all its names.
func Digest(found *wire.Found) uint64 {
	b := binary.BigEndian.AppendUint16(make([]byte, 0, wire.MaxDatagram), found.Count)
	for _, c := range found.Contacts {
		b = c.Append(b)
	}
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

// setOut asks the first few.
func (k *check) setOut(width int) {
	route := k.table.Route(k.peer.Position)
	k.spare = route.Listers[:min(len(route.Listers), max(listers-route.Own, 0))]
	k.sources = len(k.spare)
	if route.Own > 0 {
		k.sources++
		k.ownList = listOf(k.members, k.peer.Position, k.ep.Families)
		heard := slices.DeleteFunc(slices.Clone(k.ownList.Contacts), func(c wire.Contact) bool {
			return k.table.Silent(c.Position)
		})
		for _, c := range env.Draw(k.env.Rand, heard, width/2) {
			k.ask(c, k.ep.Gauge.Patience())
		}
	}
	k.askListers(width)
}

// askListers asks n more for a sample.
func (k *check) askListers(n int) {
	n = min(n, len(k.spare))
	asked, who := k.spare[:n], &wire.Who{Position: k.peer.Position, Sample: true}
	k.spare = k.spare[n:]
	for _, lister := range asked {
		k.asking.Ask(lister, who, k.ep.Gauge.Patience(), func(reply *wire.Packet, _ bool) {
			if sample, ok := rpc.BodyOf[*wire.Sampled](reply); ok {
				k.takeSample(lister, sample)
			}
		})
	}
}

// takeSample asks the witnesses that a lister has named. Their work is checked only if their denials come to count.
func (k *check) takeSample(lister wire.Contact, sample *wire.Sampled) {
	for _, c := range sample.Contacts {
		k.ask(c, k.waitAfterLister())
	}
	i := slices.IndexFunc(k.leads, func(l *lead) bool { return l.digest == sample.Digest })
	if i < 0 {
		i, k.leads = len(k.leads), append(k.leads, &lead{digest: sample.Digest})
	}
	l := k.leads[i]
	l.backers, l.unasked = l.backers+1, append(l.unasked, lister)
	if k.thorough {
		k.fetch(l, fetchers)
	}
}

// turnThorough goes on to ask every witness on every list.
func (k *check) turnThorough() {
	if k.thorough {
		return
	}
	k.thorough = true
	k.askListers(listers)
	for _, l := range k.leads {
		k.fetch(l, fetchers)
	}
	if k.ownList != nil {
		own := k.take(k.ownList, k.ep.Gauge.Patience())
		k.leads = append(k.leads, &lead{digest: Digest(k.ownList), backers: 1, roll: own})
	}
}

// fetch sees to it that n of a lead's listers are being asked for its list, unless that has come.
func (k *check) fetch(l *lead, n int) {
	for ; l.roll == nil && l.out < n && len(l.unasked) > 0; l.unasked = l.unasked[1:] {
		l.out++
		who := &wire.Who{Position: k.peer.Position}
		k.asking.Ask(l.unasked[0], who, k.ep.Gauge.Patience(), func(reply *wire.Packet, _ bool) {
			l.out--
			if found, ok := rpc.BodyOf[*wire.Found](reply); ok && found.Whole {
				k.takeList(l, found)
			}
			k.fetch(l, n)
		})
	}
}

// takeList takes the list of one of a lead's listers. If that is not the one of the digest, it speaks for itself alone.
func (k *check) takeList(l *lead, found *wire.Found) {
	r := k.take(found, k.waitAfterLister())
	if digest := Digest(found); digest != l.digest {
		l.backers--
		k.leads = append(k.leads, &lead{digest: digest, backers: 1, roll: r})
	} else {
		l.roll = r
	}
}
