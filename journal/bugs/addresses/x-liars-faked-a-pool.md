# A fifth of the members chose a home's address by faking a pool

**Found by** a model that tested [the fix for pools](ad2-pool-keeps-dead-address.md) on real nodes: `liars-fake-a-pool`. That fix caused it.

**How it showed.** Of 15 members, 3 named other addresses in a home's /24, and 8 were off. Eight homes were renumbered, and six then published an address that a liar had named, in two runs of two.
None did at 46615e54, without the liars, or in two runs with the fix.

**Cause.** Silence is half a vote for the standing address, so it kept the vote level while the lies made the reports change often enough to pass for a pool. The next report in the /24 was taken, and silence then supported that.

**Fix.** Each silent voter takes back one of those changes.

**Cost.** In a simulation with a quarter of the members silent, a real pool was noticed after 11.2 s, and not 9.6. With about half silent, polls alone no longer show one.

**Tests.** `TestLiarsCannotFakeAPoolWhileHalfOfTheMembersAreSilent` and `TestAPoolIsNoticedThoughAQuarterOfTheMembersAreSilent`.
