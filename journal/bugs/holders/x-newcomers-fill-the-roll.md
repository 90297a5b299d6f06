# Newcomers and old rolls passed roll calls on a small side

**Found by** reasoning about [the roll call](../../roll-call.md), by soak seeds 2083050 and 2083036, and by a model that tested the core on real processes.

**How it showed.** Ten newcomers joined 4 of 12 members beyond a partition, and the side then denied what the other had saved. Half of a club of 10 saved with three newcomers, while the other half denied.
Members who had been off while a network tripled passed by their old roll. In seed 2083050, two newcomers and two liars passed for a club of nine (`newcomers-club`).

**Cause.** A roll is a number, and any member that answered counted towards it. In the seed, the first newcomer also counted itself and the second, since a reader among nine needs only three answers.
Later ones were told by their link's maker that the network had four members, which is too few to need any answer.

**Fix and cost.** See [the design](../../roll-call-witnesses.md). A link now speaks of its maker's roll, and a voucher lowers a link's count only if it is neither new nor short.

On real processes, the half of ten is now refused its save.

**Tests.** `roll_witnesses_test.go`, and both seeds, which are now in `lab/soak/testdata`. Seed 2083036, in which a client woke among liars, passed at the first run with this fix. I did not check whether the roll call alone had cured it.
