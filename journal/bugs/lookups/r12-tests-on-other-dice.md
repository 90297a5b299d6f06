# R12: three tests failed when the dice were rolled again

**Found by** the developer who mended the polls. Any change to the core rolls the dice of every test again, and these three failures were rare faults of the system.

**A signer that had become a client did not notice for over a minute that its home had lost the record.** `TestASignerThatHasBecomeAClientHandsItsRecordsBack` failed on 5 of 16 seeds. Such a peer looked for one of its copies
every 10 s, and most of those had been put back by their owners. It now looks for six, which costs it six small requests in that time. The test then passed on 24 of 24 seeds. This is still sampling: one lost record among many takes longer to notice.

**A publish timed out in a network that had lost a third of its members.** `TestAKeyInADesertedHalfCanBeSaved` failed on 1 of 16 seeds. 27 of 32 polls had been answered by luck, so the lookup's controls seemed to show an overload.
They are now held against the last 64 polls too. `TestARunOfLuckyPollsIsNoSignOfOverload` in `lookup` forces that. For a few minutes after a recovery, this one sign of a new overload is weaker.

**A node called its clock five minutes wrong, though only a fifth of the members' clocks were.** `TestOnlyAMajorityOfOtherClocksMakesOursLookWrong` showed it. The warning went by the median of 15 polls, and a fifth
of the members are most of so many once in 240 times. It now goes by 31, so a clock that drifts is reported after some 100 s and not 50.
