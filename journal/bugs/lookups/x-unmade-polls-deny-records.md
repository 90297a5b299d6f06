# Polls that were never made let the small side of a partition deny records

**Found by** a model that tested the rule of evidence, on real processes.

**How it showed.** Twenty members were cut into 8 and 12. Light clients on the small side said "not found", where the nodes timed out. [A first fix](x-light-client-while-half-are-off.md) covers readers who hear under half of a home. In a larger network a small side has most of some homes.

**Cause.** Whether most members answer was judged together with 32 polls, and one that had not been made counted as answered. A light client makes no fair polls at all.

**Fix.** Only polls that were made count, and only for as many members as the lookup has not asked. So a small community is simply counted. A peer without a list goes by the members that the listers name.

**Cost.** Once half of a small community is off, keys without records time out at once, and not only when the polls have noticed.

**Test.** `TestPollsThatWereNeverMadeDoNotShowThatTheNetworkIsThere`.
