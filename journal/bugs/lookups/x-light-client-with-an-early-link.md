# A light client with an early link denied what was saved beyond a partition

**Found by** a model that tested the roll call, by comparing a light client's rules with a member's.

**How it showed.** Five of 14 members are cut off until the rest have lapsed. A light client there has the founder's first link, which counts one member. It says "not found" for what the nine have saved. [The leads](../leads-breaking-the-roll-call.md) have the real runs.

**Cause.** The client took the side's five for the network. That is too small to save, so its bar was met by nobody at all. It never waited for the members to say that they miss others.

**Fix.** Where the bar is under half of the network, the client waits for its first pings. It fails the call if half of those who answer are short of their rolls.

**Cost.** A denial in a network of under ten takes two more round trips, and a full wait if half of the members are silent.

**What is left.** Such a client still calls an old version settled on that side. It also still denies if liars outnumber the honest members there.

**Test.** `TestALightClientWithAFoundersFirstLinkDeniesNothingOnASmallSide`.
