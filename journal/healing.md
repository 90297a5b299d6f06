# A small community that outlives its founder

## The problem

A community of five has one node that strangers can reach. We killed it behind real NATs and forwarded another home's port. At 48d5d43a and at 1b7f746a nothing came of that:

- The clients knew only the founder, so they never found the new holder without a new link and a restart.
- With both, the new holder stayed `catching-up` until the founder had lapsed, about 25 minutes later. A member that has no records and hears no neighbour did not serve.
- What it held was unconfirmed, since the founder might have had later versions.
- It logged "joined the network" 282 times. Each time it distrusted its lists, which began its absence again.

## What was built, and what each step gains

The figures are simulated, for a founder and four homes, from the opening of the port until every home has a settled answer for every home's key.

| Step | By itself |
|---|---|
| Members name their clients to whoever asks, and peers ping those while no member answers | The others find the new holder with no link |
| A holder without records serves if all of under 8 neighbours are silent and its link works. It is lost, so it denies nothing | 25 minutes of `catching-up` become about 3 s |
| An audit's reply says since when the holder can confirm versions, and the owner signs afresh if all its holders say so | With the two above, 48 s to 3 min 42 s in seven of eight histories. In the eighth the holder never got its own records |
| Joining again through clients keeps the lists unless it finds a larger network. A shut client among clients probes its port every 15 s, not every 75 | The slowest of the seven falls to 2 min 10 s |
| A new holder offers its own records to itself, and an audit follows the news of a member within seconds | All eight heal, in 29 s to 2 min 2 s, once the fault below is mended |

Three older faults showed on the way.

- **Routine audits stopped for good** if one fell due while the lists were distrusted. One owner in four then never gave the holder its records.
- **A lapsed member counted towards the size for up to five minutes.** Meanwhile a publish to the one that was left was not called findable.
- **A peer that had moved was its own seed at its old address,** and gossip waited for that. `join` took 16 s in place of under 10.

Other seeds and real routers then showed more.

- **The peer who knew of the new member was never compared with.** Only one visit runs at a time, and of four clients that were pinged together the same one always answered first. That was one seed in four.
- **The new holder's own records were not called findable** while the founder was listed. The simulated test had published only from another home.
- **`forget` was void at once** for a member whose last announcement was under ten minutes old, since that is dated ahead.
- **A client that was upgraded from an earlier release denied what the founder had held.** Its store passed for one that goes back to the founding.
- The first real test of a move passed in 0.6 s. The other routers still had the old address in their ARP caches.

## On real processes

`go test ./interop -run TestHealing` has five nodes, each behind a Linux router of its own. The times are from the fault until all four homes have found all four keys, one lookup after another. They are from one run at 80f88db2, on four busy cores.

| Fault | Healed after |
|---|---|
| The founder dies, and a home forwards its port | 69 s |
| The founder's router gets a new address, and a home forwards its port | 30 s |
| It gets a new address, no other port is open, and a minute later each home runs `join` | 0.6 s after the last `join`, each of which took at most 0.1 s |

### A month of evenings

`diary.py` played ten evenings, over about a month, for ten clubs: seeds 721 to 730, with 3, 3, 4, 5, 6, 8, 12, 16, 21 and 30 members and two clients. Five of them gained a newcomer each evening. Three nodes in ten stayed off each evening, a tenth got new addresses, a tenth left early and a twentieth were restored from backups. There were no liars. Each build had one run, and the script's threads share their dice, so a seed's histories differ between runs.

| Build | Lookups of published keys that settle | Of keys without records | Seeds on which the script fails |
|---|---|---|---|
| 48d5d43a | 99.5% of 9,873 | 97.0% of 2,093 | 721, with 3 older versions |
| 1b7f746a | 94.8% of 10,683 | 15.6% of 1,973 | 723, with 7 denials |
| 80f88db2 | 96.5% of 11,133 | 70.4% of 2,144 | 724 and 726, with 68 and 10 denials |

The rise from the second row to the third is probably all from the rule for members who are missing after a night, which changed meanwhile. In the club of 30, where 8 or more are off on most evenings, no key without records ever settled, and 84% of the others did.

- **Seed 723 was a bug.** A restored owner set an offer aside because holders had no renewal of it. None had been due, and holders keep a first version only for its lifetime.
- **Seeds 724 and 726 fit [a limit](../docs/limits/backups.md#what-the-node-cannot-tell).** In each, one owner came back on a backup after 16 days off, while under 8 members answered and one that it knew did not. It then waits before it renews. Every version of the denied keys had expired about two weeks before, so no live record was denied. The script calls that a denial because the owner was running. This is read from the histories and the ledger's rule, since the owners' status was not recorded. [diary.md](diary.md) has the trace, and a partial cure.
- **Seed 721 also had 17 older versions** that the script excuses. All were of keys that had never been saved, in the first half minute of an evening. For 12, a restored owner had renewed its backup's version before the only holder of the later one came on. For 5, the one holder of a withdrawal was off.

## What a liar can do with each rule

| Rule | Attempt | What stops it |
|---|---|---|
| Remembered clients | A member names a stranger's host | One Ping a minute from each peer, whatever the keys and ports, and only while no member answers |
| | It names so many that the real ones are forgotten | Room is made among the addresses of whoever has named the most |
| | It names Sybils, to capture a node | One that answers is a visitor like any other. It is listed only by its own announcement, and is no bootstrap peer. The liar could have listed it anyway |
| | A client has another's address remembered | The request needs a pass, so the address is its own |
| | A stranger collects the homes' addresses | It takes an ID with work, with which it could be a member and hold all address records |
| Signing afresh | A holder keeps owners signing | One holder without a doubt overrules it. Alone it gets four times, and then one in 12 hours |
| | A client gives the new holder a version that was withdrawn | That is from before the holder's return, so it stays unconfirmed |
| `join` | A link to an island | Its maker is no voucher, and its count can only raise the node's |

The first version of the limit on pings went by the sources of the request gate, which are by port where a network has no subnet limit. A test that named one host at many ports sent it five times the bound.

A client is named only at the IP that its address record has. Otherwise a VPN that drops would have its home's address passed around.

## Options that were not built

- **Taking a version as confirmed if its owner hands it over,** with no new signature. An owner on a backup hands over old versions in good faith. A new signature goes through the ledger's rules for backups.
- **Having owners sign afresh whenever a member is listed.** A holder's absence can begin again seconds later, and an owner that starts later never sees that news.
- **Relaying through clients.** Homes that ping each other do get through routers that keep ports. That would be a relay mesh, and would fail behind the others.

## Four older rows

| Row | Outcome |
|---|---|
| A second machine beside the only member, without a hairpin | Cured. It takes the IP that the member has announced, until any peer can tell it one |
| A newcomer without a count, one of whose bootstrap peers left long ago | A limit, with a test that plays both histories. Asking who remembers that peer would tell Sybils whom to claim. `join` mends it |
| A link from before a collapse, whose maker is gone | A limit, with such a test. Any rule that accepts the survivors accepts an island of as many Sybils |
| A light client with only IPv6 | Open, and nothing was built. It is named only the few members that have IPv6, and those may all be liars. Lowering the size that it expects would trade a time-out for a wrong answer. A node asks the others through bridges, but a light client does not know their positions |
