# K1: a holder stopped offering copies when its range shrank, before anyone had them

**Found by** testers of the records and of clients' histories, on real processes with the default upload cap.

**How it showed.** Nine members held 8,000 saved records, and 180 more joined. From then on 2 to 20% of the records were not found, with every signer up.
So were those of a signer who came back to a larger network, and the updates of a partition's small side stayed stale for minutes.

**Cause.** Neighbours pull only what lies in both their ranges, and a range shrinks as soon as newcomers are listed. What fell out of it was left to a trickle: one key a second,
in the same order at every holder, sent once to three members without waiting for an answer. Copies between 1 and 1.5 radii were not sent at all. The new home compared with itself, and said that it had nothing.

**Fix.** `replication/courier.go` offers every copy beyond the radius to its home until 8 members have it on disk.

- It goes in sweeps, and each gives a copy to one more member. So the first sweep makes everything findable. Each holder begins at a random place.
- An `Offer` lists 48 versions, and only those that are lacking follow. It takes at most half of the upload cap.
- A member acknowledges only what lies in its own range, and is then the one who must hand it on.
- A member that catches up calls on up to 140 others and on its bootstrap peers. One that still has copies for it [names them](x-one-doubt-for-all-keys.md), and the member answers readers as [unsure](../lookups/r6-silent-home.md) until they have come.
  That call also undoes the caller's earlier acknowledgements, since it may have lost its disk.
- A holder that is too far away to be called asks for one such copy every 10 seconds. If three members in a row lack it, it hands everything over again.
- Every 10 minutes a sixteenth of all acknowledgements is forgotten, and all refusals, so no copy is given up for good.

Having neighbours pull all that lies in their own range lost on paper. All 28 members of a new home would pull each record from the few capped holders at once, and a holder would never learn that it was through.

**Tests.** `replication/courier_test.go`. Each of its tests failed before the fix. In the first, 2,999 of 4,000 records were out of readers' reach after a minute.

**Cost.** Two new messages, and a flag in each of two others. A member of the release before drops an `Offer`, and then gets a `Store` for each copy after a wait of 3 s. A copy that is handed over costs 8 listings of 22 bytes,
and at most 8 times its size. Acknowledgements are not on disk, so a restart lists them again. The roll call is a `Compare` and no longer a `Ping`, which about doubles its bytes.

Simulated, together with the fixes of K4 and K10, a member's repair went from 126 to 148 B/s in `long-day` (300 peers, two hours). In `mass-failure` (10 lookups a second) it went from 527 to 694 B/s, against a bound of 500 that was already missed.
Lookups were no slower in either.

A neighbour who posed as catching up took all that is kept for those who are. Each now takes no more than it leaves (`TestANeighbourWhoPosesAsCatchingUpLeavesRefillsForThoseWhoAre`). Several liars still leave little,
and a member that is then refused is unsure of what it has not got.

**What is left.** At the default cap one holder moves about 200 short records a second, so the only holder of 80,000 needs 7 minutes. Homes [wait for it](x-late-holder.md) once it has sent each member one record, wherever in its zone they are,
and for as long as records keep coming. A home in another zone is not told, and says "not found" until the first sweep has reached it. That takes a network that has grown over a hundredfold within a record's life. `TestHomesInAnotherZoneHearOfAHolderWithinAMinute` is expected to fail: after a minute at the default cap, the homes of 783 of 967 records have been sent nothing.
A first pass with one lookup for each home was tried, also with eight at once. That left 604 and 632, and the copies then go to members who need not hold them. The lookups themselves fill the cap, and in a large network each record has a home to itself,
so to tell the homes costs as much as to hand over. Their members also do not list the holder, and would have to doubt on a stranger's word.
If one of many far homes later loses every disk at once, it may be minutes before the holder happens to ask there.

A holder that gets no record through, for a minute or for 10, is not waited for. No fix is possible that does not give one liar the same power for ever, since until a record comes the two say the same.
The tests in `replication/limits_test.go` show that, and are expected to fail. They refuse every offer. `TestOneLiarDoesNotLeaveANewcomerUnsureAmongSettledNeighbours` and `TestOneLiarLeavesAHomeOfNewcomersUnsureOnlyBriefly` are the same histories with a liar.
