# Overlapping calls, and counting holders before offering again

Both faults came from the full-size runs. All figures here are simulated, and each is from one run.

## Calls that were overtaken

In `world`, 383 of 92,352 publishes ended with "a later publish under this key has overtaken it". The bound is one in a thousand.

**Wrong guess:** I had expected the later version to reach the holders first, and to spoil the earlier one's receipts. It does reach some first, but they sign for the earlier one all the same.
This shows the fault in five seconds:

    lanternway-lab sim scenarios/world.toml --out DIR --set network.nodes=300 --set duration=20s \
      --set load.lookups_per_second=5 --set load.publishes_per_second=1 --set load.updates_per_second=100

All ten calls that failed there had **signed nothing yet**. One liar's reply puts a node's address in doubt until the next honest one, and a call then looks again after 100 ms. The next call had replaced its word in the ledger by then.

| Option | Verdict |
|---|---|
| Hold the later call until the earlier has its receipts | Not built. A key that is updated 30 times a second would queue without end, since a publish takes half a second |
| Give the earlier call the later one's outcome | Not built. A caller would be told "saved" with a record that has other addresses than it asked for |
| **Sign the earlier word first, from a copy of the row** | Kept. 2,037 of 2,037 are saved, where 2,027 were. The p99 is 690 ms, and was 729 |

The row itself keeps the later word throughout, so a crash between the two signatures cannot bring the earlier one back.
A call is still overtaken if the later word has been signed first, which a withdrawal is since it needs no address. So is an offer for once that a renewed one has replaced, and a call from before the node knew the time.

## Offering again after a collapse

When the share of members who answer collapsed, an owner offered again what it had signed in the last hour. [Among 50,000 real nodes](gauntlet.md) a partition so cost each member 26 packets a second.

The runs below are `scenarios/zones.toml` with 600 peers, the same load for each, no churn, a minute's warm-up, and only its partition, which cuts off 30% for 50 s. The figures are packets a second for each peer in those 50 s.
Questions to holders are counted with the offers.

| Rule | Offers | Repair | All traffic | Verdict |
|---|---|---|---|---|
| Offer everything | 20.2 | 11.3 | 42.1 | Replaced |
| Offer unless two fifths of the home say that they have it | 16.2 | 8.0 | 34.7 | Safe, and nearly useless |
| Offer an update so, and a new key unless three have it (the commit "publish: count the holders of recent records before offering them again") | 0.6 | 5.2 | 16.2 | Removed. `TestAVersionThatIsOfferedAgainGoesBeyondTheFirstEightWhoSign` fails, and rightly |
| **The same, but a new key that under two fifths have is sent once to the 24 members beyond its home** | 2.3 | 6.2 | 19.1 | Kept |

**Wrong guess:** I had expected the second rule to be enough. But nearly all of the traffic is the small side's. No home there has two fifths of its members, and an offer that goes on until 24 have signed takes several hundred packets.

An owner cannot tell that side from a disaster which only the Sybils and an eighth of the rest have outlived. By arithmetic, one home in 12 then has no honest holder left, and its five Sybils would say that all is well. That is why the third rule lost.
The next 24 members are as unlikely to have no honest one, so one request to each leaves under one key in 100. Those get a whole offer within five minutes if the outage lasts, as keys in other zones did already.

With 85% of the honest peers killed in place of the partition, no rule had a violation or a false not-found. Offers took 85 packets a second in the first 50 s before, and 11 now.
In the next two minutes they take 14 where they took 10, since the work is spread out. Of the 393 lookups in those first 50 s, 10 timed out before and 16 now. One run cannot tell that from chance.

**What a liar gains.** One that stays silent or differs has the owner do what it always did. Three who agree falsely delay a new key's whole offer by up to five minutes. Two fifths of a home can prevent it, as they could already blind the audits.
That is a price: by chance 1.3% of homes have so many Sybils if those are a fifth of the members, and 25% if they are a third. There the owner skips an offer that it used to make, which matters only if no honest holder is left.

**A mistake on the way.** The first count did not wait its turn among the node's calls, as an offer does. Over uplinks of 100 kbit/s, where a full link looks like a collapse, the p99 of first lookups on three seeds went from 3.6, 3.2 and 7.2 s to 5.4, 3.3 and 8.2.
`TestAPeersFirstLookupsOverAThinUplinkEndWithinFiveSeconds` showed that. With the turn they are 3.6, 3.6 and 6.5 s.

**Not done.** A partition that lasts for over a minute still has the small side offer all its recent keys, over four minutes.
