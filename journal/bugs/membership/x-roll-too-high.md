# A club whose members all answer saves nothing, because a roll is too high

Both bugs are open, though the first is cured for a node that keeps its address. They cost availability for up to `max_lifetime`, and no answer is wrong.

**Who found them.** A model that tested the operator's tools on real processes, just after [the roll call](../../roll-call.md) was built.

## dead-identities

**How it showed.** One of ten members started with a new identity every few seconds, as a container without a volume does. From its seventh start nothing was saved, and from its eighth `/healthz` failed at every node that was asked. That was still so after 33 minutes, and after a night. With the same identity all went well, and protocol 4 kept saving.

**Cause.** The roll rises with the list, which keeps each dead identity for about half an hour. Ten of 17 do not clear the writer's bar, so the roll cannot fall once those have lapsed. An attacker can do the same with one running member at a time, for the work of 0.7 identities per member.

**What helps.** After the lapse, `lanternway forget` lists the dead identities. With those forgotten on the founder, the others saved within a minute.

**The fix, for one address.** Only one identity can run at an address and port. Among up to 128 listed members an address now counts once towards the roll, and once in a call (`rollcall/addresses.go`). The new identity takes the old one's seat, as if that had lapsed at the moment when it joined.

| What a liar can do | What follows |
|---|---|
| Announce many identities at one address | The roll falls only at a majority, as if they had left. They are then heard once |
| Move them apart again | Each call first raises the roll to the addresses in the list, as if they had joined |
| Announce an honest member's address | The member still counts, since it is the one who answers there. The liar is off the roll until it moves |
| Relay honest members' packets, so that all are sighted at its own address | Nothing. Only an address that a member has signed, and at which it is called, can be shared. The first version lacked this rule |
| Announce an honest member's address, and take it over during a partition | It sits in that member's seat without raising the roll. That is [lying-newcomers](../lookups/x-lying-newcomers.md), without the wait for the lapse |

It costs nothing while no address is shared. It does not help a node whose address or port changes with its identity, or once the dead take the list over 128. A light client still counts identities until they lapse.

On real processes, nine restarts among ten members stopped saving from the seventh on, and with the fix every publish was saved. When the whole club was then off for a night, it saved again, but absent keys timed out as `holders_catching_up` for the 200 s that were watched. They did so without the fix, and with protocol 4, too. The likely cause is that the nine dead identities are remembered as members who may have saved meanwhile.

**What is open.** Ten guests at addresses of their own who join a club of 12 and leave together still stop it from saving, and so can an attacker. The 12 cannot tell that from a partition, beyond which the ten save with four liars who answer on both sides. That makes 14 of 22, which is the writer's bar. So no rule for the old members alone is sound, and the guests must give up something too.
These were weighed by reasoning, and none was built.

| Idea | Why not |
|---|---|
| A member stays new for hours, and a majority of the old members is enough | The guests must then need that majority too. If 8 found a club, 20 join and 4 founders leave for good, 24 of 28 could not save. And each member says for itself whether it is old. When 12 grow to 60, eight liars among the newcomers can pose as a majority of the 12 on both sides. It would take an agreed list of names |
| The roll falls as soon as a passing call shows a member silent | No call passes once the guests have left together. And a member that is silent only to the caller, by a blocked pair, would leave its roll and still count on the other side |
| An identity raises the roll only once it has answered together with the rest | The guests have done so. It also leaves out blocked members, as above |
| The roll falls if all members of an earlier list answer, since only a fifth of those can lie | That leaves the guests 2 liars and not 4. It fails again with 12 guests, or with ten if one old member is off |

**Tests.** `TestOneMemberThatKeepsLosingItsIdentityDoesNotStopAClubFromSaving` and `TestLiarsWhoShareAnAddressAreHeardOnce` pass. `TestGuestsWhoHaveLeftDoNotStopAClubFromSaving` is expected to fail.

## stranded-roll

**How it showed.** A club fell from 26 members to 10, by steps that each let the roll fall, and went on saving. A client and a member that had been off meanwhile saved nothing. `join` and a start with a new link did not help the client.

**Cause.** A peer takes the others' word for a smaller roll only from over two fifths of the roll that it remembers. It follows a founder only after that one's operator has run `forget`.

**Ideas, untried.** A founder's Pong could carry a roll that has fallen by its own calls, as it carries one that `forget` has lowered. [Merely not being short](forget-kept-the-roll.md) is not enough.

**Test.** `TestAClientThatWasOffWhileItsClubShrankByStepsSaves`, which is expected to fail.
