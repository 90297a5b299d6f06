# What a voucher's reply is worth

**The problem.** Newcomers joined by fresh, honest links among 20% liars, while honest packets were 3 s late. On real processes 5 and 7 of 8 then said "not found" of saved keys.
One reply from the link's maker or a founder ended all doubt, although every comparison of the lists had been with liars. Seed 488106 of an earlier check had the same fault and symptoms.

| Option | Verdict |
|---|---|
| Also ask that the lists bear out the maker's count | It passes the script, and leaves the same hole for founders, for the test of large networks, and for light clients |
| Ask for a finished comparison with the voucher | Among several zones the voucher is seldom in the newcomer's. It is kept as a second way, since a count can include members who have only just lapsed |
| **The voucher's count replaces the link's, and nothing else** | Chosen. All the rules for counts then apply, and three shortcuts go |

The cost is that a newcomer with a voucher now waits as one without does: in a network of 1,000 or more, for a few pages of gossip.

## What else the same test found

`TestALateReplyDoesNotMakeANewcomerTrustLiars` joins among 15 and 40 simulated members, with honest replies 1.5, 3 and 6 s late. With only the change above, these still denied a saved key:

| Who | After | Cure |
|---|---|---|
| A light client without a count, once its one honest peer had answered late | 5 to 9 s | It expects the largest count that a given peer has spoken of |
| A light client with a founder in its file and liars as `--bootstrap` | 0.3 s | It waits for a silent founder as for any given peer |
| A node with the same file | 3 s | It waits a minute for that founder |

The test first had 3 liars among 12. Those are the quarter that a small link asks for, and so mislead a newcomer whose voucher is silent. That is beyond the fifth of the threat model, and the threshold stays, since a community of four must work while one is on.

A node without a count had one more hole. It was introduced for good once all its bootstrap peers had answered, so it denied a saved key after 4 s if only the honest peer's first reply was prompt, and after 7 s if the liars let that reply go first.
It now stays open to doubt until each is listed or heard out.

On real processes the script with eight newcomers now passes. The history of seed 488106 was not kept, so it was not replayed.

## What other seeds found

| Test | Cause | Cure |
|---|---|---|
| A list that liars have filled stayed of age, on 9 of 10 seeds | A routine pass ended in the middle of a visit to an honest member, and split the growth into two steps that were each too small. My first guess, a lost request to the best partner, was wrong | The visit keeps the length that it began with |
| A newcomer had left its island without noticing, on 1 of 10 | It looked only every 6 s | It looks after each pass |
| A returner denied a saved key beside ten members without disks | Those had no place yet and refused to compare, so it took them to have nothing to say | They count as unheard |

## Founders who waited for each other

A newcomer without a count waits a minute for a silent founder, who may be its only honest peer. That broke the set-up of the script `far-survivor`: seven founders on empty disks, with an eighth off, were still not listed after four minutes.
The wait now ends once any voucher has answered, since its reason is then gone. The seven serve within seconds again. Why the end of the minute had not freed them was not traced, so peers who are no founders may still be caught in the same way.

## A liar's word for the size

Liars who answer first and speak of 2^30 members had a newcomer narrow its zone by 17 bits. I tried the rule for members that return, which narrows a zone only once 48 members of it are listed. A newcomer to a large network then began with one zone, and compared it with members whom its first partner had chosen from all over, which `TestAYoungColumnIsComparedOnlyWithMembersOfOurOwnZone` forbids.
So the size is instead capped by the density of the IDs that joining has been shown, which liars cannot raise without work.

## S2 is a limit

A newcomer without a count, whose only honest bootstrap peer has just died and is listed by the liars, hears what it would in an honest community where that peer has died. [Asking for a heartbeat](bugs/membership/s2-only-liars-answer.md) stops both for ever.
An unconfirmed answer does not help: nothing would ever settle it, no record would be saved, and one bootstrap peer would be indispensable.
