# Pages

These were the rules in full at 1b7f746a. [The design page](../../docs/design/pages.md) is the one that is kept up to date.

*Invariant: no owner can choose its place on a page.*

A lookup returns a *page* of up to 20 owners' records. A holder gives half of the first page to the *seniors*, the owners that it has held longest. The rest is a lottery, in which the reader picks the seed and one subnet
wins at most a third. Later pages go through all owners.

A publisher sends a hash of its first record ahead, which fixes its place before any Sybil learns the key. Holders come and go, so they must also hand the order of arrival on:

- A new holder asks the others who came first and from which subnet, and believes the majority of at least three.
- Until then it does not answer that question itself, even after a restart. Nor does it while it knows that it lacks owners. Its guess would otherwise become others' majority.
- What was stored on it before it was sure of the key gives an owner no precedence, since an attacker can be the first to reach a new holder.
- A holder that has missed later owners asks about those, and moves none ahead of one that it had before.

The reader takes the seniors by each owner's median place. It draws the lottery itself, by its own seed, among the owners that two fifths of the pages have, so liars cannot fix it by always listing the same ones. Those of them whom some voters call seniors go first. An empty page abstains if that leaves a majority of at least 6, and the head of every other page then keeps a place, since it may be the last holder's. Known liars have no vote, and in a dense home [others may vote instead](crowds.md#who-votes). Chance gives Sybils most of some homes, so a minority is protected too: an owner is kept if a fifth of the replicas put it first, or two fifths of those with a page call it a senior. Among more than 24 voters, 10 are enough for that if they are over a third.
A home that loses many requests loses only honest answers. So while a fifth have a senior who would be left out, and the rest are fewer than 13, the reader asks the silent again, up to three times.
If a key has more owners than fit, and the page would be short or lack a senior because some are not settled, they get up to three more rounds.

A later page ends where most replicas' pages end, and its cursor passes no owner that is not settled. A first page has a cursor whenever a replica has more or an owner was left out, even if all on it turn out to be dead.

The pages of a hot key come from [caches](caches.md), of which one honest one is enough.

## Calls and cursors

*Invariant: a series of answers has each provider once, and ends only where every key's last page has settled.*

A call may need several pages, for a higher limit or because owners are blocked. Package `paging` reads them, and it alone tells a caller "not found" or "no more".

- A cursor has the salt of the order, the rank reached, and the owners of the first page that it has yet to pass.
- An owner whose record expires or is outdated during a call may have renewed it, so it is asked for once more, or left to the cursor.
- A later page that times out is tried again until the call's deadline. The call then returns what has settled, with a cursor. If nothing has, it fails with [the unconfirmed records](../../docs/unconfirmed.md) of the page that failed.

The keys of a hybrid torrent are read side by side under one salt, so an owner has the same rank under both. An answer takes the lowest ranks and sends each cursor back for the rest, which keeps them level.
Only providers that one cursor has passed before the other need remembering, such as those of the first pages. While one key fails, the other goes on for up to 300 providers, and then the call fails too.
