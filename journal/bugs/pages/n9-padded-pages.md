# N9: a large minority of liars can take half of a first page

This is **open**, and no fix is possible.

**Found by** a reviewer of [the changes to tests](../../test-changes/up-to-29c9538.md), by reading.

**How it shows.** Liars are allowed one place on a full first page for each fifth of the home. The lab enforces that only while they are at most a quarter of it, and no scenario bounds `unpadded`, which counts the rest.
Ten liars among 24 holders get 10 of the 20 places where 3 are allowed, for records that no honest member holds. The ten oldest honest owners keep theirs, and the others are on later pages.
In [runs of `decoy`](../overload/r14-unfinished-runs.md) with 20% Sybils, 0.5 to 0.8% of lookups were padded beyond the allowance.

**Cause.** The election in `query/election.go` gives two fifths of the voters their ten seniors, since a reader cannot tell which of two such sides lies.

**What was tried.** [Earlier](../../pages.md#at-a-reader), a rule without that step padded fewer pages, and failed more lookups, since it hid honest minorities too.

**Why it stays.** Ten holders name twenty owners, and fourteen name twenty others. If the ten are honest, their ten seniors are owed a place. If they lie, they are allowed three. The answers are the same, every record in them is valid,
and asking again brings the same. We keep the first promise, since breaking it hides real providers, and breaking the second only moves them to the next page.

**Tests.** `TestTenHonestHoldersKeepTheirSeniorsOnAPage` and `TestAMinorityOfLiarsPadsAPageOnlyWithinItsAllowance` in `query` are that one history, and the second is expected to fail. With 6 liars the page is within the allowance.
`TestLiarsGetNoMoreOfAFullPageThanTheirShare` bounds liars who all list the same: 1 place for up to 9 of them, and 10 for up to 14. Between a quarter and a half of a home, nothing in the lab does.
