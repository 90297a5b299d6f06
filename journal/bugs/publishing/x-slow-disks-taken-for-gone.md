# X: a publish took members with slow disks for gone

**Found by** a run of `TestKilledNodeKeepsAllThatItConfirmed` on a busy machine.

**How it showed.** Once in 13 runs, a publish among 9 running members failed with "only 5 answered", and called the record findable.

**Cause.** An offer gave up once too few members were left who had answered or had had under three tries. On a quick network the tries are over after 1.35 s. But a receipt waits for its signer's disk, and a reply may take `rpc.ReplyWait`, which is 3 s. In a simulation, four of nine disks that stall for 1.5 s give the same message. So does that test on real nodes, if `strace` delays one sync in 40 by 2.5 s.

**Fix, in part.** `offer.enough`. If a caller waits, and the silent members would make a quorum, the offer lasts for at least 2 s. Offers from the backlog end as before, since they are made again.

**Cost.** If those members really are off, the caller hears so after 2.25 s and not 1.35 s (simulated). A network of under 8 members waits no longer.

**What is left.** A disk that stalls for longer still gives the message. Waiting for all of `rpc.ReplyWait` took 3.45 s, and `TestAFounderAndTwoHomesWorkAndSaveOnceThereAreEight` requires the answer within 3 s. A cure needs holders to say that they are there before their disks are done.
The message is true, and the test is about what a kill may lose. So it now counts only the calls that were confirmed, and needs as many of those as before.

**Test.** `TestMembersWhoseDisksAreSlowAreNotTakenForGone` in `internal/dht/publish`.
