# The first members to serve after a night settled lookups on their old versions

**Found by** the simulation that was written for [a late holder](x-late-holder.md). Its [other fix](x-all-wait-to-catch-up.md) had made this likelier.

**How it showed.** 45 members came back to the only holder of 10,000 keys, at the default upload cap. In their first half minute 20 to 29 of 450 lookups returned the version from the evening, though the holder would have answered.

**Cause.** Readers look for [such a holder](x-returners-give-old-versions.md) beyond the home, but did not in four cases.

- The home's members asked for that only after 15 seconds, and once the holder had sent them a record.
- The lookup had used up its two rounds while the home was still catching up, or had no budget for another.
- One member had begun to serve, had not heard from the holder yet, and was the only replica.
- A member whose whole list had lapsed found no neighbours in its first seconds, and served alone.

**Fix.** A member asks for it whenever it waits for a holder that may have more under the key. A reader also looks if most of the home is catching up and the rest are unsure. It does so in any round, and does not settle before those further out have had their time (`lookup/lagging.go`).
A member that lists only the lapsed waits 6 seconds before it serves alone.

**Tests.** `TestTheFirstMembersWhoServeAgainSettleNothingWithoutTheHolder` and `TestAMemberWhoseListHasLapsedDoesNotServeAloneAtOnce` failed before.

**Cost.** While most of a home is unsure after a restart, lookups take two more rounds and up to 96 more questions, from the first second and on a liar's mere word. In eight soak seeds at the least cap, success moved by under three points either way.
The last member of a network serves up to 6 seconds later. A holder that is not yet listed again is still not asked.
