# Q9: among many liars, first pages left out the oldest providers

**Found by** the simulator, in 103 of 165,532 answers of `as-deployed`, where half of the members lie.

**How it showed.** I cut the scenario to 8,000 peers, with 600 lookups a second for a minute. Two of 32,327 answers failed. Both were full pages with a cursor, and lacked a senior. Their homes had 7 honest members each.

**Cause.** In one, the reader heard 4 honest members, 2 replayers and some withholders. Empty pages abstain, but the turnout never counts as under 11, so that a few liars are no majority. The bar for a *minority's* seniors was taken from that figure too, and so was 5.
In the other, 5 honest pages stood against 8 liars' that agreed. That is [a limit](../../../docs/limits/lookups.md#liars-around-a-key), since it looks like 5 liars against 8 honest members.

**Fix.** A minority needs two fifths of the pages that are not empty. Only two sides can be so large, and a page has room for the seniors of both.

**Cost.** None is known. The full scenario was not run again.

**Test.** `TestWithholdersDoNotCostSeniorsTheirPlacesWhereFewHonestMembersAreHeard`.
