# What only a slow member held was never found

**Found by** a tester of the core, on real processes.

**How it showed.** One signer had a round trip of 1.2 s, and lost nothing. Once the other holders were gone or back on empty disks, its records were "not found" for good.

**Cause.** There were three, and the last needs no slow line.

- Repair gave a neighbour three times a lookup's patience, which is 0.9 s where most are quick. So nobody ever copied from it.
- A reader that had only liars' answers passed a member over after five tries, which took under 2 s.
- Members who had all lost their disks did not list the survivor, and only a founder called back an unlisted neighbour. The survivor finds out that it is not listed only every five minutes.

**Fix.** A request stays open for 3 s even if its caller has given up, and a peer that answers late is remembered. Repair waits 3 s for such a one, as does a comparison of lists with a peer that has called. To give every neighbour that long was tried first, and made the keys of the dead be taken over too slowly.
A reader without a quorum also waits 3 s for a member that has missed nothing yet.
In its first 10 minutes any member calls back an unlisted peer that compares with it.

**Tests.** `TestWhatOnlyASlowMemberHoldsIsCopiedFromIt`, `TestMembersWhoHaveLostTheirListsCallBackTheSurvivor` and `TestASlowSurvivorAmongLiarsIsWaitedFor` in `internal/dht`.

**Cost.** A neighbour that has once been late can hold a session for 3 s at each step, and not 0.9. After a disaster a liar can make a lookup take 3 s by answering other requests and not that.

**What is left.** A member whose round trip is over 3 s counts as gone, unless most are that slow.

**A fourth cause** was seen on virtual time, and by a tester of the hand-over on real processes. A slow member takes itself to be strained, and skips three turns of repair in four. So one time in five it compared with nobody for a minute, and members who had lost their lists did not hear of it.
In such a turn it now sends one neighbour a single `Compare`, which is a small datagram every 10 s. Of 32 simulated networks, 10 had "not found" after a minute before, and none after. `TestWhatOnlyASlowMemberHoldsIsCopiedByMembersOnEmptyDisks` failed before.
It still takes 10 to 45 s until the first of them lists it.
