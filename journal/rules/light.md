# Light clients

These were the rules in full at 1b7f746a. [The design page](../../docs/design/light.md) is the one that is kept up to date.

[The guide](../../docs/guides/light.md) says how to use one.

*Invariant: a light client settles a lookup only in a home that is denser than Sybils could make it.*

A light client has a new key at each start, and has done no work for it. Members answer its questions as they do anyone's, and
[ration them](../../docs/overload.md) by address, so new keys gain a flood nothing. It cannot store a record, be listed or have a cache filled, since each of those asks for work.

## A lookup

It is a newcomer's lookup, with fewer paths. The client asks 7 *entrances*, which are the peers in its link and up to 16 replicas that it has met. The link's have at least three of the places while they answer.
Each names two listers in the key's zone, and those name the home. The rest, from the quorum to the high-water marks, is the node's own code. The client has no size of its own, so it takes the listers' median, or the size that best fits the density of the IDs that they name if that is less. Liars may have most of the paths, and too large a size would leave the honest holders outside the home.
With 30% of the members lying or unreachable, all 14 paths fail once in 1,200 lookups. The lookup then asks all its entrances, and more listers of each.

A node measures round trips by polling. A light client times its entrances' replies instead. Nobody has named those in the lookup at hand, so liars have only their share.

## Doubt

If all who answer are Sybils, they show the client only each other. So each lookup must pass a [newcomer's test](membership.md#newcomers): those whom it has asked stand seven
tenths as densely as the link's size says, and those who answer two fifths. A newcomer's lists end that doubt. A light client has none, and two things can lower the size that it expects.

| What | Then it expects | For |
|---|---|---|
| A founder or the link's maker answers, and gives the network's size | Three quarters of that | That lookup |
| A *census* succeeds | Three quarters of what it counted | 10 minutes |

A client without a count settles nothing until a voucher has given one, or each of its bootstrap peers has. It then expects the largest, since the peer that gave that may be the only honest one, and too slow for the next lookup.
Under about 20 members density shows nothing, and a quarter of them must answer instead, or two fifths for "not found". That is waived only beside a voucher who answers promptly.

A lookup whose home is too thin begins a census. That pings the homes of up to 8 random points, until more members have answered there than a third of the link's size
explains, and at least two fifths. Only IDs with work are asked, and only sealed replies count. Without a census one home in 500 would be too thin by chance, and half of all homes after a third of the members had left.

A lookup adds at most 4 replicas to the entrances, and none from a crowded home. One loses its place by lot now and then, since Sybils never leave and would otherwise gain all of them.
