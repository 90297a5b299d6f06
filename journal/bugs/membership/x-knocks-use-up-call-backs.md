# Knocks used up the calls by which a newcomer finds its way off an island

**Found by** the soak, in simulation, when a change to the core rolled the dice of kept seed 11257 again.

**How it showed.** After a disaster, a newcomer whose link named only Sybils was given old versions for five seconds, although honest peers had called on it.

**Cause.** A newcomer calls back the visitors whom it does not list, but only one in six seconds, since their addresses may be forged. It had asked for knocks, to learn whether strangers reach it. Each came
from a new port at which nobody listens, and counted as a visitor. So did a knock for a last member who looks for signs of life, and for a peer that looks for a silent member's new address.

**Fix.** The address that a knock comes from is not called back, or taken for a member's.

**Test.** `TestKnocksDoNotUseUpANewcomersCallsOnItsVisitors` in `internal/dht`.

**Cost.** None.

**What is left.** Sybils can use up those calls on purpose, from IDs that are not listed. And until someone honest calls on it, such a newcomer has only their word. That is [R7](r7-newcomer-among-sybils.md).
