package check

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// longestAttempt is how long before a key of a batch was saved its owner may have chosen the holders.
const longestAttempt = 60 * time.Second

// Batches measures all the batches of a run together.
type Batches struct {
	// Keys counts the new keys that owners were given, and Saved is the share of them for which they showed receipts.
	Keys      int     `json:"keys"`
	KeysSaved int     `json:"keys_saved"`
	Saved     float64 `json:"saved"`
	// Withdrawals counts the keys that they were told to withdraw, and Withdrawn is the share that were saved so.
	Withdrawals int     `json:"withdrawals"`
	Withdrawn   float64 `json:"withdrawn"`
	// Unproven counts those of either kind that the owner called saved at the end, with no receipts shown.
	Unproven int `json:"unproven"`

	// These are for one owner, while it had new keys to save.
	KeysPerSecond    float64 `json:"keys_per_second"`
	OwnerBytesPerKey float64 `json:"owner_bytes_per_key"`
	MostAddresses    int     `json:"most_addresses"`

	// These are lookups for live keys: the owners' during their imports, all others' meanwhile, and those before.
	Owner  Waits `json:"owner"`
	Others Waits `json:"others"`
	Before Waits `json:"before"`
	// Slowdown is the p99 of Others over that of Before. A failed lookup counts as an hour's wait.
	Slowdown float64 `json:"slowdown"`
}

// Waits sums up how long some lookups took.
type Waits struct {
	Count int    `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
}

func (r *Report) measureBatches(run *run, keys []*key) {
	if len(run.imports) == 0 {
		return
	}
	b := &r.Batches
	b.countKeys(keys)
	var took time.Duration
	var sent int64
	for _, i := range run.imports {
		took += i.Until - i.From
		sent += i.Sent.Bytes
		b.MostAddresses = max(b.MostAddresses, i.MostAddresses)
	}
	b.KeysPerSecond, b.OwnerBytesPerKey = ratio(b.KeysSaved, took.Seconds()), ratio(sent, max(b.KeysSaved, 1))
	b.compareLookups(run, keys)
}

func (b *Batches) countKeys(keys []*key) {
	var offers, withdrawals Tally
	for _, k := range keys {
		for _, p := range k.publishes {
			if !p.Batch {
				continue
			}
			tally := &offers
			if p.Record.Withdrawn {
				tally = &withdrawals
			}
			tally.Count++
			if p.Outcome != history.OK {
				tally.Failed++
			}
			if p.Unproven {
				b.Unproven++
			}
		}
	}
	b.Keys, b.KeysSaved = offers.Count, offers.Count-offers.Failed
	b.Saved = ratio(b.KeysSaved, b.Keys)
	b.Withdrawals, b.Withdrawn = withdrawals.Count, ratio(withdrawals.Count-withdrawals.Failed, withdrawals.Count)
}

func (b *Batches) compareLookups(run *run, keys []*key) {
	importing := span{from: history.Forever}
	byOwner := map[history.PeerID][]span{}
	for _, i := range run.imports {
		importing = span{min(importing.from, i.From), max(importing.until, i.Until)}
		byOwner[i.Peer] = append(byOwner[i.Peer], span{i.From, i.Until})
	}
	var owner, others, before class
	for _, k := range keys {
		for i := range k.lookups {
			l := &k.lookups[i]
			switch {
			case !l.live, l.FollowUp, k.targetAt(l.Start):
			case !run.measured().holds(l.Start), run.network.interrupted(l.Call):
			case slices.ContainsFunc(byOwner[l.Peer], func(s span) bool { return s.holds(l.Start) }):
				owner.addLookup(l)
			case importing.holds(l.Start):
				others.addLookup(l)
			case l.Start < importing.from:
				before.addLookup(l)
			}
		}
	}
	b.Owner, b.Others, b.Before = owner.asWaits(), others.asWaits(), before.asWaits()
	finite := func(wait Millis) float64 { return math.Min(float64(wait), float64(millis(time.Hour))) }
	b.Slowdown = ratio(finite(b.Others.P99), finite(b.Before.P99))
}

func (c *class) asWaits() Waits {
	slices.Sort(c.waits)
	return Waits{Count: len(c.waits), P50: percentile(c.waits, 0.5), P99: percentile(c.waits, 0.99)}
}
