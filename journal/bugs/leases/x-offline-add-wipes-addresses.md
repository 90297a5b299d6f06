# Adding a file while the machine had no link took Kubo's addresses away

**Found by** a tester of the gateways, with a real Kubo.

**How it showed.** Kubo then names only loopback. The new file was published at none, and so was Kubo itself, until its next round.

**Cause.** The router took a call without addresses for the news that there are none.

**Fix.** Such a call gives its keys the addresses that Kubo last named, and leaves the record under Kubo's own ID alone. So a Kubo that names none for good is forgotten when that record's lease ends.

**Test.** `TestAProvideWithoutAddressesKeepsTheLastForADay` in `ipfs` failed before.

**Cost.** After Kubo is told to announce nothing, its old addresses are still given to what it provides for a day, or two across a restart.
