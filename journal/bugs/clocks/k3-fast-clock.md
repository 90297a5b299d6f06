# K3: five minutes with a fast clock erased records and marks

**Found by** the testers of records and of the operator's tools, on real processes.

**How it showed.** A holder that ran with its clock hours ahead erased what it had signed for, and a reader erased its high-water marks and later rolled back. Both said all the while that the clock was wrong.

**Cause.** The sweeps went by the peer's own clock alone. So did the one that forgets lapsed members.

**Fix.** The polls that settle a peer's address also settle an `env.ClockVerdict`, by the same lead of 16 votes. It is withdrawn at every pause and whenever the clock is set, either way. Copies, marks, lapsed members
and pending withdrawals are erased only by `env.ConfirmedNow`, which is before all of them while there is no verdict. Members who lapsed by a fast clock are listed again when it is set back.

A clock that nobody confirms is relied on after it has run steadily for `max_lifetime` and 30 minutes. All that is from before has then expired whatever the true time is, so a lone founder's store stays bounded.

**Tests.** `TestAFastClockErasesNothing`, at a start and in a jump. `TestAFounderWhoseClockNobodyConfirmsStillForgets` guards the bound.

**Cost.** About 16 more polls after each sleep. A peer that nobody answers keeps what has expired for up to two days of running.

**Sybils who played along** could still confirm a wrong clock if they were all that a peer heard: at once if they were 24, and otherwise after [150 minutes](x-two-fast-clocks.md). A peer now remembers the network's usual size, under the new keys `usual` and `ebb`.
Under two fifths of that confirm nothing until it has run for `max_lifetime`, in all its lives. All that it held is then over by any clock. `TestSybilsWhoAreAllThatAPeerHearsCannotConfirmItsWrongClock` shows it, and
`TestAPeerOfANetworkThatHasShrunkForGoodComesToRelyOnItsClock` the bound. The cost is that a peer which restarts in a network that has shrunk so keeps what has expired for up to two days of running.
