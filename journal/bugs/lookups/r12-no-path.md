# R12 and K9: what the soak still finds after a disaster

**Found by** the soak, in simulation. All of this takes an accident that leaves a few honest members, or one, among the Sybils. Seeds re-roll with every change to the core, so each cause has a small test.

**A reader that is blocked from every honest survivor is given the Sybils' old version** (R12, open; seeds 70246, 2061 and 51097). It times out if it has caught them all lying. Sybils who only replay are never caught,
and the reader hears just what it would from honest survivors when there is no update, whom it must believe. `TestAReaderThatIsBlockedFromOneSurvivorBelievesTheOthers` and
`TestAReaderThatIsBlockedFromTheOnlyHonestSurvivorIsNotMisled` are that pair, and the second is expected to fail.

One cure was weighed and not built: to distrust members who have often shown an older version than others. An attacker who gives its own updates only to its accomplices could then
make the honest members the distrusted ones, and hide the survivor from every reader. One who behaves until the accident would not be stopped.

**A newcomer needs nearly 30 s to tell the dead from the slow** (K9, open; seeds 49, 12042, 26217 and 50695). Its lookups time out meanwhile, so a record counts as lost if only newcomers ask for it for a minute.
`TestNewcomersDoNotTakeSlowMembersForDead` and `TestNewcomersFindTheLastSurvivorsRecordAtOnce` are that pair, and the second is expected to fail. The wait was up to a minute until [the polls had a reserve](k9-polls-after-a-collapse.md).
It was then 30 to 35 s, since a silence ripened only at a tick. It now does so after exactly 25 s, which `TestANewcomerWaitsForTheSilentNoLongerThanItMust` shows. Members who are 25 to 30 s late are now always taken for dead.
Letting a lookup make its retries just before the gauge knows was built and taken out again, since it gained under two seconds.

**Before it had a list, a newcomer did not wait at all.** That is [fixed](r8-only-sybils-are-heard.md).

**Sybils who were all that a survivor listed could make a client of it** (K9, fixed; seed 35621). They withheld their knocks. It disregarded that only while most members were silent, and here the dead were no longer listed.
It now also does while those who answer are under two fifths of the network's [usual size](../clocks/k3-fast-clock.md). `TestSybilsWhoAreAllThatIsLeftCannotMakeAClientOfTheLastSurvivor` shows it. The cost is that in such a network, a member whose port
really closes stays listed for up to two days of running.

**An owner did not notice that the holders of its update were back on old disks** (probably seed 64863). That is [fixed](../publishing/p12-update-outlived-by-older-copy.md#holders-who-come-back-on-old-disks).

**Others without a path.** A newcomer whose link names only Sybils, in a network that is by then nearly all Sybils, is R7 (10046, 10208, 12391). An owner that is blocked from the survivor is [P12](../publishing/p12-update-outlived-by-older-copy.md) (12659).
A survivor whose address changes cannot tell its clients behind NATs, and they time out (70245).

**The last count.** Each of these ran once, shortly before the last changes to the core. Of the 16 unsolved seeds of up to 103 peers, 12 passed. 10208 and 12391 failed for newcomers that never had a path, and 2061 and 51097 for readers that had lost theirs.
518 and 1208 are larger, and were not run. Of the 21 fresh seeds that [the earlier page](../../soak-grid.md) names as failing, 17 passed. 35621 and 64863 are above. 32949 is a newcomer of two seconds that heard only Sybils (R7). 65350, which
loses a third of its packets during the accident, is below. A pass may only be the dice. `TestTheLastSurvivorIsFoundWithinAMinuteThoughSybilsPlayAtBeingSlow` passed on 120 of 120 other seeds.


**The kept seeds on other dice.** At 49e3a07, the 36 small kept seeds that kill a key's holders were run 138 times with only the nodes' own randomness changed, as any change to the core does. Four runs failed.
In 74, 783 and 11523 a newcomer's link named only Sybils, or an honest peer that was blocked, and the Sybils were most of the members that it counted. That is R7. In 400 one member was left and nobody else, so it [took its link to be down](r6-cut-off-member.md).
Each is one of a pair of histories that look the same to the reader, but for 11523, where honest peers had called on the newcomer. It now calls them back.

**65350** failed on one roll in four at 525acf1. The reader was blocked from the only signer left, 40% of all packets were lost, and the two relays that it tried brought nothing. It then went by an older copy from far outside the home.
That is the blocked reader above, though more relays might have reached the signer. That was not tried.

## What still fails by chance

Since then newcomers [get their lists sooner](k9-newcomers-after-a-disaster.md), [links count the silent](../membership/r7-link-after-a-disaster.md), and [the dead cost little](r12-lookups-among-the-dead.md). Seeds 74, 166, 783, 11257 and 12042 then passed 20 of 20 runs on other dice of the nodes.
In 400 the lab now starts a client to ask again when a single peer is left, and it passed 6 of 6. The last member's own lookups still [time out](r6-cut-off-member.md).

Later changes rolled the dice again, and these failures were traced. The lab draws the survivor, a newcomer's contacts and who asks again from one stream, so any change to the core can bring up such a history.

| Seed | What happened | Why no fix is possible |
|---|---|---|
| 12042 | Nearly all who were left to ask were newcomers under 25 s old | The pair above: they cannot yet tell the dead from the slow |
| 783, 11257 | A newcomer reached only Sybils, and most follow-ups fell to it. It timed out, where in 783 it used to give old versions | No packet from an honest peer reaches it |
| 166 | The only survivor's address changed. Clients behind NATs were told "not found" by the Sybils | Nothing can tell them the new address, and they hear what [a blocked reader](#r12-and-k9-what-the-soak-still-finds-after-a-disaster) does |

**Fresh seeds,** simulated, on code just before it landed. Of 429 from 82000 with up to 70 peers, none failed, and 99.6% of lookups in calm times succeeded. Of 97 from 1001000 with up to 60 peers and the faults of homes, 7 had `lost`.
One was [a false "not found"](r6-home-catches-up-beside-a-liar.md). In 1001012 one honest member was left among six Sybils, who kept its cap full by answering its relayed requests. The other five have the least upload cap, and their lookups timed out or were refused as busy. Those five were not traced further.

At a49ee8a, none of 168 seeds from 85000 with up to 100 peers failed. Of 76 from 1002000 with up to 60, 5 did. 1002010 is a reader without a path, who was given old versions. 1002110 has [a fast clock that many share](../clocks/x-fast-clocks-form-an-island.md), and fails alike at 8f6b9cd.
In 1002046, 1002127 and 1002132, lookups timed out or were refused as busy, and those were not traced.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
