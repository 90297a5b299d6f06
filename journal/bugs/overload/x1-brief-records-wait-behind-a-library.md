# X1: brief records lapsed behind their owner's library

**Found by** two models that checked histories on real processes, as leads. A test on virtual time then showed it.

**How it showed.** An owner under the least cap renewed six records of 30 s beside a library of 3,000 keys. When 21 of 33 members fell asleep, no holder had a live version in 33 of 720 looks. When 12 did and the owner restarted, it was 11.

**Cause.** A renewal had the first place in the backlog, but it still waited for the pace that the library had used up, and for other work while the peer caught up. It then went in a lot, which fell short among so many silent members, and had to queue again to go alone. A record that had lapsed came after all that had not.

**Fix.** While at most 16 waiting records expire within a minute, or are brief and have lapsed, each gets an offer of its own at once (`Queue.Rushed`). Its requests go before all other background work. What it sends still counts against the pace, and the exception ends once that is 30 s in debt.

**Cost.** Those few renewals cost an offer each, where they shared a lot. More than 16 still go in lots, which have no such priority.

**Test.** `TestARenewalThatIsAboutToLapseWaitsForNoOtherBackgroundWork` in `internal/dht`.
