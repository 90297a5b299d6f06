# A home that comes back together

## The problem

A node on an old or empty disk is to catch up before it votes or answers. [The last rule](filling.md) gave that up where most of a home came back at once: members served after 20 s with an old store, and after 3 minutes with none.
Otherwise readers would have had no quorum while one holder filled them all.

A new test showed that it was worse than that. Members restart together at the least upload cap, and one holder has later versions of 3,000 records.
**Of 84 members in three networks, 42 served within 4 s, with next to none of the updates.** All had called on the holder at once. It refused or dropped their requests, so it looked dead or was outvoted, and the rest took those first ones for settled neighbours.

## The options

| Rule | Verdict |
|---|---|
| Stay behind until the holder has no more | Tried before. Lookups failed for as long as that took |
| Serve, and name the holder as a needed source | That was the rule. The members sign, and a reader who cannot hear the holder is given the old version |
| Catch up on one key when it is asked for | Not built. Each lookup would cost the holder 24 requests in place of one |
| **Lag:** sign nothing, answer readers, and have them time out unless they hear the holder | Chosen. It replaces both the 20 s and the 3 minutes |

## What it took

These are simulated. The count is of members that served without an update for which they are among the closest 20, in networks of 12, 21 and 54.

| Change | Early, of 84 |
|---|---|
| Lag while a neighbour has been giving, or owes a version from before the return | 42 |
| Also while one differs and is busy. And if any neighbour was silent, compare with all again after 3 s | 1 |
| Also while one is too busy to say what it owes | **0** |

The last two rows had 1,500 updates. All members then serve after 75 to 90 s.

My first rule for ending was "until a round brings nothing with a number from before the return". It passed every simulated test, and on real nodes **20 members did not serve for a minute.** A renewal keeps its number, so every round brought some.
A pulled record now counts by its date, a listed one only if its edit is lacking, and up to 8 may be stragglers.

It was also too easy to use. Among real nodes with 20% liars, members that had served after 15 to 40 s took a minute at the median, and up to four. The liars listed versions that did not exist, and each list counted as a sign of filling.
Only a record that is given counts now, but for the first 15 s after a return. If none has come, there is no further round.

## The price

A member that lies can pose as the holder after most of a home has restarted. That home then signs nothing for up to 10 minutes, where it was 20 s, or 3 minutes on empty disks. Records that are sent to it are kept, and can be found.
If the liar also ignores readers, they time out for up to 3 minutes. That was so on empty disks before, and is new on old ones. In return, an emptied home answers after 20 s if its holder does.
The new wire flag `indispensable` serves this promise alone.

A second reader found a hole in my first rule for readers. The 3 minutes bind only honest members, so liars who were most of a home's replicas could name a silent accomplice and **hide a key for ever.** About 17 placed IDs would have done.
A reader now goes by three replicas who do not need the source. So three liars in a home that really lags bring back the old behaviour there: a reader who cannot hear the holder gets what the home has. Those two histories look alike too.

## What cannot be had

| | An honest history | A liar's history | What the members see in both |
|---|---|---|---|
| **No limit in time** | One holder has a million updates and a slow line | One member signs records with old dates, without end | Valid records from before their return keep coming from one neighbour |
| **No old version, ever** | That holder's line is so full that no reader gets through, directly or by a relay | That member ignores readers | The source gives to them, and answers no Get |
| **Waiting for a holder that gives nothing** | The only holder is paused or overloaded | A member says that it is busy, or has died | No records |

To be right in each first history, the members must wait for as long as it lasts. In each second one they would then never sign again, or never let a saved record be found. So each has a limit: 10 minutes, 3 minutes and 15 to 20 s.

## Two other ways to serve too soon

- **Signing while `joining`.** A member that has gone by its own list, and then finds the network, distrusts that list. Its role said so, but it went on signing. It now falls behind, since those whom it had caught up with may have been an island.
- **Deaths during a round.** The roll call is at a round's start. In the audit, rounds of 7 to 21 s spanned the death of a third of the members, and three nodes served without the keys that they had inherited.
  A round of over 3 s now ends by pinging 16 of those who answered, and begins again if 3 are silent. My first version pinged all after 8 s, and the next run had a round of 7.2.
