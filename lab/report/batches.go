package report

import "fmt"

func (v *view) describeBatches() {
	b := v.Batches
	if b.Keys == 0 {
		return
	}
	lines := []string{
		fmt.Sprintf("%s of %s keys saved, %s a second", count(b.KeysSaved), count(b.Keys), amount(b.KeysPerSecond)),
		fmt.Sprintf("an owner sent %s bytes a key, and talked to at most %s addresses in two minutes",
			amount(b.OwnerBytesPerKey), count(b.MostAddresses)),
		some(tally{b.Unproven, "called saved with no receipts shown"}),
	}
	if b.Withdrawals > 0 {
		lines = append(lines, fmt.Sprintf("%s of %s withdrawals saved", percent(b.Withdrawn), count(b.Withdrawals)))
	}
	if b.Before.Count > 0 {
		lines = append(lines, fmt.Sprintf("others' p99 was %s meanwhile, %s before", wait(b.Others.P99), wait(b.Before.P99)))
	}
	if b.Owner.Count > 0 {
		lines = append(lines, fmt.Sprintf("the owners' own lookups: p50 %s, p99 %s", wait(b.Owner.P50), wait(b.Owner.P99)))
	}
	v.state("Batches", lines...)
}
