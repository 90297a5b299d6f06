package lease

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/record"
)

// The releases of protocols 1 and 2 merged a key's leases into the user's offer. The last of them also kept the parts
// in a file. Each row is taken apart at most once, and the file is removed only when that is on disk, so a kill at any
// moment loses nothing.

// unknownSource is that of a lease whose program was bound to an interface. Nothing shows where that led.
const unknownSource = "unknown"

// EarlierSource begins the source of any other lease of those releases. For the router's, the peer ID follows.
// Its program is judged as one that is bound to nothing, so that it does not follow the node out of a VPN.
const EarlierSource = "earlier:"

func earlierSourceOf(h Held) string {
	if h.Door == Router {
		return EarlierSource + h.Client
	}
	return EarlierSource
}

// A line is one of that file's. A later one for a key wins, and one without an entry ends the key's leases.
type line struct {
	Owner lanternway.PeerKey `json:"owner"`
	Key   lanternway.Key     `json:"key"`
	Entry *filed             `json:"entry"`
}

type filed struct {
	Leases []struct {
		Held
		Via string `json:"via"`
	} `json:"leases"`
	// Taken says that the node's offer may have leases in it. The user's own is then in Hand, if there is one.
	Taken bool `json:"taken"`
	Hand  *struct {
		Addresses []multiaddr.Multiaddr `json:"addresses"`
		Lifetime  time.Duration         `json:"lifetime"`
		Until     time.Time             `json:"until"`
		Owed      bool                  `json:"owed"`
	} `json:"hand"`
	// Asked is when a claim was last made.
	Asked time.Time `json:"asked"`
}

func (t *Table) migrate(self lanternway.PeerKey, path string) error {
	text, err := files.Read(path)
	hasFile := err == nil
	if !hasFile && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	entries := readLines(text, self)
	t.use(func(b ledger.Book, now time.Time) {
		for key, e := range entries {
			e.moveInto(b, key)
		}
		var guessed map[lanternway.Key][]Held
		if !hasFile {
			guessed = guessLeases(b, now)
		}
		for _, row := range slices.Collect(b.Mixed()) {
			if key, offer, ok := offerForOnce(row); ok {
				unmix(b, key, offer, guessed[key])
			}
		}
	})
	if hasFile && t.Sync(context.Background()) == nil {
		return files.Remove(path)
	}
	return nil
}

// readLines passes over a line that a crash has torn, since nobody was told of what it says.
func readLines(text []byte, self lanternway.PeerKey) map[lanternway.Key]*filed {
	entries := map[lanternway.Key]*filed{}
	for text := range bytes.Lines(text) {
		var l line
		switch err := json.Unmarshal(text, &l); {
		case err != nil && bytes.HasSuffix(text, []byte("\n")):
			// It was damaged later, and may have had the last word on any key before it. The node's offers then stand.
			for _, e := range entries {
				e.Taken = false
			}
		case err == nil && l.Owner == self && l.Key != lanternway.Key{}:
			entries[l.Key] = l.Entry
		}
		if entries[l.Key] == nil {
			delete(entries, l.Key)
		}
	}
	return entries
}

func (e *filed) moveInto(b ledger.Book, key lanternway.Key) {
	row := b.Row(recordKey(key))
	withdrawal := row.Word(record.Everyone).Edit
	if (len(row.Words) > 0 && !row.Mixed) || withdrawal > record.Millis(e.Asked) {
		return // It has been moved before, or the user has withdrawn the key since.
	}
	offers := map[record.Writer][]ledger.Offer{}
	for _, l := range e.Leases {
		l.Source = earlierSourceOf(l.Held)
		if l.Via != "" {
			l.Source = unknownSource
		}
		l.Addresses = ByUse(l.Addresses)
		offers[l.Door.writer()] = append(offers[l.Door.writer()], offersOf([]Held{l.Held})...)
	}
	switch h := e.Hand; {
	case !e.Taken:
		offers[record.User] = row.Word(record.User).Offers
	case h != nil:
		users := ledger.Offer{Addresses: binaryOf(h.Addresses), Lifetime: h.Lifetime, Renew: h.Until.IsZero()}
		if !users.Renew && !h.Owed {
			users.Until = h.Until.UnixMilli()
		}
		offers[record.User] = []ledger.Offer{users}
	}
	_ = b.Change(recordKey(key), func(row *ledger.Row, _ ledger.Date) { // If the ledger is full, it never had the key.
		row.Label = key.Multihash()
		row.Unmix(offers, e.Asked)
	})
}

func offerForOnce(row *ledger.Row) (key lanternway.Key, offer ledger.Offer, ok bool) {
	key, err := lanternway.KeyFromMultihash(row.Label)
	if offers := row.Word(record.User).Offers; err == nil && len(offers) > 0 && !offers[0].Renew {
		return key, offers[0], true
	}
	return key, offer, false
}

// unmix makes an offer for once the given leases, or if there are none settles that it is the user's.
func unmix(b ledger.Book, key lanternway.Key, offer ledger.Offer, leases []Held) {
	offers := map[record.Writer][]ledger.Offer{record.User: {offer}}
	if len(leases) > 0 {
		offers = map[record.Writer][]ledger.Offer{leases[0].Door.writer(): offersOf(leases)}
	}
	_ = b.Change(recordKey(key), func(row *ledger.Row, _ ledger.Date) { row.Unmix(offers, time.Time{}) }) // It is there.
}

// guessLeases finds those of a release that had no file, so that their programs can still end or replace them.
func guessLeases(b ledger.Book, now time.Time) map[lanternway.Key][]Held {
	guessed := map[lanternway.Key][]Held{}
	// The router also says under a program's own ID where that is, which no user does.
	whereabouts := map[string][]multiaddr.Multiaddr{}
	for row := range b.Mixed() {
		key, offer, ok := offerForOnce(row)
		if !ok || offer.Until <= now.UnixMilli() {
			continue
		}
		guessed[key] = append(announcesIn(offer), providesIn(offer)...)
		for _, h := range guessed[key] {
			last := h.Addresses[0][len(h.Addresses[0])-1]
			if self, _ := lanternway.KeyFromMultihash(last.RawValue()); h.Door == Router && self == key {
				whereabouts[h.Client] = h.Addresses
			}
		}
	}
	for leases := range maps.Values(guessed) {
		for i, h := range leases {
			leases[i].Source = earlierSourceOf(h)
			leases[i].Since, leases[i].Inherited = now, !sameAddresses(h.Addresses, whereabouts[h.Client])
			if !leases[i].Inherited {
				// The offer has only what was left of it.
				leases[i].Lifetime = max(h.Lifetime, lanternway.DefaultLifetime)
			}
		}
	}
	return guessed
}

// announcesIn returns the leases that a short offer stands for, if it has nothing but the same ports in both IP versions.
func announcesIn(offer ledger.Offer) []Held {
	addresses := multiaddrsOf(offer.Addresses)
	all := Held{Lease: Lease{Door: Tracker, Lifetime: AnnounceLifetime}, Until: time.UnixMilli(offer.Until)}
	all.Partial = slices.ContainsFunc(addresses, Downloading.Equal)
	all.Addresses = slices.DeleteFunc(addresses, Downloading.Equal)
	leases := byClient(all)
	other := func(h Held) bool { return !sameAddresses(ByUse(h.Addresses), AtPort(Endpoint(h.Addresses[0]).Port())) }
	if offer.Lifetime > AnnounceLifetime || slices.ContainsFunc(leases, other) {
		return nil
	}
	return leases
}

// providesIn returns the leases that an offer stands for, if all of its addresses end in a peer ID.
func providesIn(offer ledger.Offer) []Held {
	all := Lease{Door: Router, Addresses: multiaddrsOf(offer.Addresses), Lifetime: offer.Lifetime}
	leases := byClient(Held{Lease: all, Until: time.UnixMilli(offer.Until)})
	if slices.ContainsFunc(leases, isClient("")) {
		return nil
	}
	return leases
}
