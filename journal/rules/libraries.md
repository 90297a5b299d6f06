# Libraries

These were the rules in full at 1b7f746a. [The design page](../../docs/design/libraries.md) is the one that is kept up to date.

It says how an owner with 64 keys or more publishes, renews and withdraws them.

[An ordinary publish](ledger.md#a-publish) sends a record to 24 members, after asking 20 listers who they are. That is too much for a home's uplink, and too many addresses for its router.
So a library's backlog goes in **lots** of up to 8 neighbouring keys, and members of their zone, the **delegates**, do the sending. A caller's own publish never goes this way, and never waits for it.

## A lot

1. The owner learns who is in the lot's **district**, a subtree of 100 to 200 members. In another zone it asks 20 listers, and takes the members that two fifths of the lists have, or that no more than half of those asked have left out. The list serves all the district's lots for a minute, and those listers are the delegates. In its own zone it draws 40 delegates at random.
2. For new keys, three delegates tell the home the records' hashes. That [fixes their places](pages.md) before any delegate has learned a key.
3. The owner divides the home at random among three delegates. Each passes the records on to its members, and brings back one signature from each.
4. The members who have not signed are given to another delegate, and so on for up to six rounds.

In a network of up to 12 members the owner is its own delegate. So is an owner without an upload cap, among up to 400.

A key whose home is crowded or mostly gone **falls short**. So does one under which the holders have a version that the owner has forgotten. It waits behind the other lots, and then has an ordinary publish.
A key that most of its home has no room for is tried again later, and holds nothing up.

## When a record is saved

*Invariant: its 8 signers are among the 20 closest members, whatever the delegates do.*

The owner cannot tell a member that is gone from one that a delegate has left out. So every listed member counts as reachable, and at most 11 may come before the eighth signer.

That list lacks the newcomers of the last few minutes, whom only their neighbours know. So each holder also signs how far its own 20 closest members reach from the key, and 12 holders, or a majority of a smaller home, must put the eighth signer within that.

*Invariant: some honest member has it, but for a chance of about 1 in 100,000.*

An attacker can place IDs around a key, and a lying delegate can bring back only their receipts. The honest members are then all among those who have not signed, and every delegate that tried them has lied.
With a fifth of the IDs lying, a home has a Poisson number of honest members with mean 19.2. So the more members have not signed, the more delegates must have tried them before the owner believes that they are gone. It counts the delegates that have answered, less those that have not, so liars gain nothing by keeping the honest ones busy. They reach a count of *d* by themselves with chance 4⁻ᵈ.

| Members who have not signed | 3 | 4 | 5 | 6 | 8 | 10 | 11 or more |
|---|---|---|---|---|---|---|---|
| Chance that the honest are so few | 6 × 10⁻⁶ | 3 × 10⁻⁵ | 1 × 10⁻⁴ | 4 × 10⁻⁴ | 3 × 10⁻³ | 2 × 10⁻² | 3 × 10⁻² to 1 |
| Delegates that must have tried | 0 | 1 | 2 | 3 | 5 | 7 | 8 |

The product is at most 8 × 10⁻⁶, and 1.5 × 10⁻⁵ in the last column if nearly a whole home is silent. The first round counts as two delegates, since each of its three has only part of the home.
Listers can hide honest members only if liars are over three fifths of those who answer, and over half of those asked.
The closest eight signers may all be placed IDs, so a node reports the receipts of all signers for such a record.

A new record loses its place in the order of arrival only if all three who were to reserve it lie. That happens to one lot in 125, and costs the place only if the attacker then stores ten records under that key first.

## What a delegate risks

*Invariant: a request to a delegate brings no host more bytes than its sender could have sent there.*

A delegate sends only to members that it lists, at their announced addresses, and to each host once for a request. It carries only the sender's own records, and keeps no state beyond the reply.
This work takes at most a quarter of its upload cap, and an eighth for any one host. It says "busy" beyond that, or when its own lookups need the cap. The owner then waits, and asks the same delegate again.

One record still causes 24 copies to be sent. Storing it on a single holder does the same, through repair.

## The owner's router

An import talks to the listers of one zone at a time. New keys wait while the backlog has contacted more than 3 new addresses a second in other zones, after a burst of 180. Renewals, changes and withdrawals never wait for that.
