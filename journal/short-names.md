# Fewer bytes for lookups, publishes and upkeep

Figures are simulated unless they say otherwise. `22k` and `50k` are the cut-down runs of `lab/cuts`. Bytes were counted by kind of message with a temporary hook where datagrams are sealed.

**The problem.** A lookup took 28 kB and a publish 54. Lists of names were a third of a lookup and padding a quarter, and two thirds of a publish went on finding the home.
The aims were 19 and 30 kB, 15 lookups a second from a home at the default cap, and 650 B/s of upkeep. No saving was to add a round trip to the p99, make a stale answer likelier or unseal a request.

**All four aims were missed,** the publish by least. What is left of a lookup buys either freshness or the defence against holders who fall silent, and the second half of this page has the price of each.

| | Before | After |
|---|---|---|
| A publish in `50k`, on seeds 12, 5 and 9 | 57 kB | 35.3, 35.6 and 35.3 kB |
| A publish among 17,000, and among 300 | 47.3 and 30.3 kB | 30.9 and 22.2 kB |
| A lookup in `50k`, whose readers have met nobody before | 29 kB | 28.9, 28.4 and 28.7 kB |
| A lookup among 300 | 14.4 kB | 11.7 kB |
| Lookups a second from one capped reader, among 50,000 and among 17,000 | 9.4 and 11.6 | 11.0 and 13.8 |
| A lookup of `make bench`, on 50 real nodes, once each and with other changes between | 8.9 kB | 6.7 kB |
| Upkeep in one zone of 6,250 | 906 B/s | 886 B/s |

The figures for `50k` before are from 48d5d43a, and the others from 676ef0fa. The capped reader was offered 25 or 20 lookups a second, for 30 or 45 s. Its figure is the answers divided by that time, so it includes the queue that was left at the end.
Afterwards the cut-down `placed` had no stale answer in 31,925, and `replayers` none in 19,705.

## Abridged lists, for writers

A request is sealed with its recipient's key, so a member cannot be asked until some lister has sent those 32 bytes. A shorter name can only say "I list that one too". That is of no use to a reader, whose time runs from the first whole contact.
But it is nearly all that a writer wants from 20 lists. So a writer's listers send 8 contacts and a 3-byte name for each other member. Later listers, which are the closest members and the lapsed, are told what the writer knows, and send only the rest whole.

These are 1,527 publishes among 17,000, on one build but for the change in each row.

| Lists | kB | p50 / p99, ms | Writes that ask a lister twice |
|---|---|---|---|
| Whole | 45.3 | 493 / 943 | |
| 4 contacts, with the first rule below | 28.5 | 544 / 1,099 | |
| 6 contacts, with the first rule | 29.4 | 516 / 1,075 | 27% |
| 6 contacts | 29.3 | 503 / 1,070 | 8% |
| **8 contacts** | **30.9** | **506 / 957** | 2% |

Six would have met the aim here, and costs the p99 a round trip. The row for 4 is from a slightly earlier build.

**What a liar can do with a short name.**

| Attempt | Why it fails, or what it gains |
|---|---|
| Make up a contact with the same short name as an honest member, so that the writer thinks it has that member | Each Find has its own salt, inside the box. A pair matches by a chance of 1 in 17 million. Even 19 liars with 24 contacts each hide one member of the only honest list once in 37,000 times |
| Have an honest lister taken for a liar, by such a match with an ID that has not worked | That match does not count, and only ends the matching for that list |
| Steer the writer to a peer or an address | A short name matches only a contact that some list gave whole. The limits of one address for an ID, of the subnet and of 24 names apply to the matched list |
| Send names that match nothing, so as to be asked again | See below |
| Keep the only honest lister from being asked again | They must give all of its whole contacts that reply, without knowing which those are. If they hide half of the honest members, that works about once in 100 times, and the write still reaches the other half |

**When to ask for unmatched names** took three tries.

1. *Always* was ruled out on paper. Every liar would add a round trip and 1.4 kB to every write. A vote among the lists would have given up "one honest lister is enough".
2. *If the lister gave a contact that no other gave, and it has worked.* I took that for hard to fake. But a real member at a wrong address is such a contact, and liars were asked again in a sixth of all writes.
3. *If that contact has also replied.* A liar now needs a live accomplice in the home that no other list gave at that address. It then gains one round trip.

Liars could also have borne out the honest lister's contacts by short name alone, or, as neighbours, by repeating what the writer had told them. So only whole contacts count, from listers who were told nothing.

## Passes in place of padding

Every reply already had a pass, which proves the asker's address. A Find or a Get that shows one is now 144 or 147 bytes on the wire, where it was 177 to 439. A node keeps the passes of 8,192 listers, which is a column at full size, and of 2,048 holders.

By itself it takes a lookup among 300 from 14.4 to 11.8 kB. In a large network the holders are strangers, so a reader saves only the listers' 1.7 kB, and only once it has met them. The cut-down runs are too short for that.

- **A forged source gains nothing new.** It has no pass, and is refused in fewer bytes than it sent. Someone who was once at an address can draw whole datagrams there, as a continued Sync already allowed.
- **A wrong pass is refused, and not answered in part.** A holder whose answer was cut short would look like one that bluffs. The request is repeated with padding, within its first deadline, so a liar gains no time.
- **A reader who has moved must not lose that round trip.** So passes are used only while replies of the last 5 s agree that its address is the one that they were given for. At first one contrary reply was enough to end that, and now it takes three. That took the padding of a lookup among 300 from 1.5 to 1.4 kB, less than I had guessed.
- **The congestion window has to count the spared padding.** It measures the line only while enough bytes are in flight. Without that, lookups filled a line of 16 kB/s unnoticed, and brief records lapsed on 3 seeds of 6. With it they did on none of 10.
- **A ration that counts bytes sent had to count the spared ones too.** A stranger's salted copies bought 81 lookups an hour, where a test allows 60.

A proof that strangers could check, such as a lister's signature on the address, would serve for holders too. But any Sybil could sign one for a victim.

A Sync about one member was padded for a whole datagram, and now pays for one announcement. That is the 20 B/s of upkeep.

## What was not built

**Smaller or fewer samples for readers.** This is the design's formula for the chance of a stale answer, by Monte Carlo over the listers' arrivals, at a median round trip of 160 ms. Its level is below that of the test, so compare only the rows.

| Listers | Each names | kB for lists | A fifth of Sybils | A third |
|---|---|---|---|---|
| **20** | **1/3** | 13.8 | 1.4e-6 | 2.5e-5 |
| 20 | 1/4 | 11.1 | 3.4e-6 | 6.4e-5 |
| 18 | 3/8 | 13.7 | 1.5e-6 | 2.9e-5 |
| 16 | 5/12 | 13.2 | 2.7e-6 | 5.8e-5 |
| 14 | 1/2 | 13.5 | 5.7e-6 | 1.2e-4 |
| 12 | all | 18.2 | 1.9e-5 | 2.9e-4 |

Every saving of bytes or packets makes a stale answer likelier. Whole lists from a few and short names from the rest is the last row, or worse.

The other figures here are by arithmetic.

| Idea | Would save | Why not |
|---|---|---|
| No Get padded to a whole datagram | 4.1 kB a lookup | That padding brings each record of a full page [several times at once](first-answers.md). Without it, holders who list a page and fall silent cannot be told from placed IDs that bluff |
| Pad by what a reader's last keys needed | The same, in these scenarios | Their keys have one owner each. Popular files have many |
| Contacts without positions, which the puzzle gives | 1.8 kB | The reader would solve a puzzle for each of a liar's names. Processors run out before lines do |
| Shorter headers, and positions without their common prefix | 1.4 kB | It is 5%, for a change to every parser |
| Ask lapsed members only if many have lapsed | 15 packets of a write in the owner's zone | They are how a writer reaches the far side of a partition that has just ended. Each now takes about 190 bytes, and not 439 |

A lookup of 19 kB needs the first row here and the quarter samples both. And 15 lookups a second at the cap is below the floor for strangers, since 47 requests with no padding at all are 6.8 kB.

## Upkeep

| B/s in one zone of 6,250 | |
|---|---|
| Requests for gossip, mostly filters | 248 |
| Renewals, announcements and the headers of their replies | 134, 142 and 57 |
| Heartbeats | 119 |
| Polls | 75 |
| Repair | 90 |

**Zones stay as they are.** One of 3,125 has 709 B/s, before its column, which would be twice as long. A further 6% of lookups would need listers. Above all, 10,000 IDs in one zone would be over four times its members, which is when readers give a zone's contacts up as flooded.

A filter of the renewals that a peer is waiting for, in place of those that it has, is no shorter once its errors are paid for. Slower laps lengthen the window that a filter must cover by as much as they save.

**One lead is left.** A visit to an unlisted peer goes on to the next slice while the last had any news, and in a large zone every slice has some. That is 23 B/s of requests among 3,125, and about twice that among 6,250. Ending it sooner could slow the return of a small side of a partition, which was not tried.
