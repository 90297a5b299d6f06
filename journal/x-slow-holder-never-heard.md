# What only a slow member held was never found

**Found by** a tester of the core, on real processes.

**How it showed.** One signer had a round trip of 1.2 s, and lost nothing. Once the other holders were gone or back on empty disks, its records were "not found" for good.

**Cause.** There were three, and the last needs no slow line.

- Repair gave a neighbour three times a lookup's patience, which is 0.9 s where most are quick. So nobody ever copied from it.
- A reader that had only liars' answers passed a member over after five tries, which took under 2 s.
- Members who had all lost their disks did not list the survivor, and only a founder called back an unlisted neighbour. The survivor finds out that it is not listed only every five minutes.

**Fix.** Repair, and a comparison of lists with a peer that has called, wait at least 3 s, after which any request counts as missed. So does a reader without a quorum, for a member that has missed nothing yet.
In its first 10 minutes any member calls back an unlisted peer that compares with it.

**Tests.** `TestWhatOnlyASlowMemberHoldsIsCopiedFromIt` and `TestASlowSurvivorAmongLiarsIsWaitedFor` in `internal/dht`.

**Cost.** Where no quorum of its neighbours has caught up and some are dead, a member takes up to 9 s over a round of catching up, and not 3. After a disaster a liar can make a lookup take 3 s by answering other requests and not that.

**What is left.** A member whose round trip is over 3 s counts as gone, unless most are that slow.
