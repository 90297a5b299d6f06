# A club whose members all answer saves nothing, because a roll is too high

Both bugs are open. They cost availability for up to `max_lifetime`, and no answer is wrong.

**Who found them.** A model that tested the operator's tools on real processes, just after [the roll call](../../roll-call.md) was built.

## dead-identities

**How it showed.** One of ten members started with a new identity every few seconds, as a container without a volume does. From its seventh start nothing was saved, and from its eighth `/healthz` failed at every node that was asked. That was still so after 33 minutes, and after a night. With the same identity all went well, and protocol 4 kept saving.

**Cause.** The roll rises with the list, which keeps each dead identity for about half an hour. Ten of 17 do not clear the writer's bar, so the roll cannot fall once those have lapsed. An attacker can do the same with one running member at a time, for the work of 0.7 identities per member.

**What helps.** After the lapse, `lanternway forget` lists the dead identities. With those forgotten on the founder, the others saved within a minute.

**Ideas, untried.** The roll and its calls could count each address once, which would cure the container and not the attack. Or an identity could raise the roll only once it has answered in the same call as the rest.

**Test.** `TestOneMemberThatKeepsLosingItsIdentityDoesNotStopAClubFromSaving`, which is expected to fail.

## stranded-roll

**How it showed.** A club fell from 26 members to 10, by steps that each let the roll fall, and went on saving. A client and a member that had been off meanwhile saved nothing. `join` and a start with a new link did not help the client.

**Cause.** A peer takes the others' word for a smaller roll only from over two fifths of the roll that it remembers. It follows a founder only after that one's operator has run `forget`.

**Ideas, untried.** A founder's Pong could carry a roll that has fallen by its own calls, as it carries one that `forget` has lowered. [Merely not being short](forget-kept-the-roll.md) is not enough.

**Test.** `TestAClientThatWasOffWhileItsClubShrankByStepsSaves`, which is expected to fail.
