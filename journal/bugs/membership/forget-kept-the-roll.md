# `forget` did not lower the roll

**Who found it.** An existing test, when the roll call was built.

**How it showed.** Nine of 20 members had left for good, and the operator had forgotten them. The other eleven could neither save nor say "not found" for 48 hours. At a member that had never been off, `forget` listed nobody.

**Cause.** The command spoke only to the holders' doubts. The roll is a number, and knew nothing of it.

**Fix.** Each member that is forgotten takes one off the roll, which never falls below the listed and those who are still missed. So it does no harm to forget a member twice, or after the roll has fallen by itself. `--anew` sets the roll to the list.
`forget` lists the lapsed members whenever they make calls fail. For `max_lifetime` the node's Pong carries the lowered roll. A node whose list is short asks its vouchers every two minutes, and follows a founder, its link's maker, or all of its bootstrap peers together. Shards follow their parent.

**What I rejected.** Following a voucher that merely says that it is not short needs no new field. But a founder without its disk says so too, as does one whose count is a few minutes behind as a partition begins.

**Cost.** Such a Pong has four more bytes. A node whose only bootstrap peer lies can be made to lower its roll during a partition.

**Tests.** `TestAClubsRecordsSettleThoughEightMembersHaveLeftForGood`, `TestForgettingTakesMembersOffTheRoll`, `TestMembersWhoAreStillListedCanBeTakenOffTheRollAndAreBackOnItOnceHeard` and `TestOneLiarAmongTheBootstrapPeersTakesNobodyOffTheRoll`.
