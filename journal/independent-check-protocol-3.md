# An independent check of protocol 3

A reader who wrote none of the code listed what the brief, the README, `docs/` and the API's description promise. It recorded what clients sent to real nodes and got back, under load and faults, and checked the record against each promise.
The reader was a model, and its scripts are not in this repository. They began as those of [the earlier histories](histories-protocol-3.md).

**At ff688cc7, seeds 8303 and 8304 both failed.** In the overload, one lookup said not-found for a record that its owner was renewing. The deadline cut four first pages short, two of them on a healed network, and one light client was late.
Of the 35,744 lookups of [that repeat](#the-repeat-at-ff688cc7), none had a forged, expired, outdated or rolled-back record, and no record was lost or falsely saved.

**At 9bff4781, seed 8301 passed and seed 8302 failed: in the overload, three answers lacked a record that its owner was renewing.** Of their 36,289 lookups, none had a forged, expired, outdated or rolled-back record, and no record was lost or falsely saved.
[That repeat](#the-repeat-at-9bff4781) had rebuilt scripts with fewer rules, because the earlier ones had not been kept.

**At b24fde5d, in two runs on fresh seeds with 38,825 lookups, no record was forged, expired, outdated, rolled back, lost or falsely saved.** Two first pages were one record short, at a node that blocks an owner.
Earlier runs found one kind of wrong answer and one slowdown, and both were mended.

## The method

**The network** has 44 honest members, 5 clients behind NATs and 11 of [the lab's liars](../docs/attackers.md), with 11 behaviours. It later grows to 52 honest members and 13 liars. Each honest node is a process with the default upload cap, and a clock that is up to 1 s off.
A round trip takes 60 ms, 1% of packets are lost, and 5% of pairs are blocked.

**The load** is about 40 lookups and 2.5 writes a second. There are 200 keys with one owner, drawn partly by Zipf's law, three with 14 to 46 owners, three libraries of 210 keys, 40 pointers, and keys that nobody provides.
Lookups come singly, by cursor, in bulk, from light clients and through 64 watches. Each write has a number of its own in its address or value, so an answer shows which call it came from. Some writes under one key overlap.

| Seconds into the load | Fault |
|---|---|
| All along | Every 10 s or so a node is killed. It comes back on the same, an old or an empty disk, or on a new port, or is replaced. It joins by a link, by honest contacts, or by five liars and two honest ones |
| 0 to 40 | All disks are backed up, and eight owners change or withdraw what they had. They are then killed with 10 holders of the largest key, and put back on their backups |
| 55 and 190 | The routers of seven running nodes get new IP addresses, and the old ones go dead |
| 145 to 180 | 10 to 22 nodes are cut off, and 12 holders of a large key are paused |
| 190 | Eight members and two liars join |
| 275 to 285 | A library's owner is killed a second after a batch. So are the 17 holders closest to the most popular key, who come back on empty or old disks |
| 362 | Every key is read once more |
| The last 28 | Overload: all that honest nodes send each other comes 3 s late, and the liars stay quick |

A run takes under 8 minutes. The seed fixes the script's draws, but not the identities or the timing.

**The checker** reads records and receipts from their bytes, and checks signatures with OpenSSL. It applies freshness, completeness, the first page and the 99% only where the network has been healed for 60 s, as [promises.md](../docs/promises.md) does.
Single restarts count as ordinary life, and excuse nothing. A second script alters one case of a real history for each rule, and wants that rule to complain. All 59 rules did, with seeds 7 and 8102. With the latter, two did so only after that script had been mended, since it had altered nothing for them. The rule on short pages was not tried so, and has failed by itself.

## The repeat at ff688cc7

A further model that wrote none of the code ran the scripts of [9bff4781](#the-repeat-at-9bff4781) unchanged. Each fresh seed ran once, side by side on six cores each. Seed 8302 remains a failure, since its cause has not been mended.
Each cell has the breaches and the checks. The rules of that section that are not listed here had no breach.

| Promise | Seed 8303 | Seed 8304 |
|---|---|---|
| A whole answer has every owner who is due | 0 of 5,271 | **1 of 4,722** |
| A first page that is not full has every owner who is due, before the overload | **2 of 2,440** | 0 of 2,260 |
| The same in the overload, where one breach is that of the first row | 0 of 39 | **3 of 39** |
| A call ends by its deadline | 0 of 19,674 | **1 of 20,155** |
| A page with a limit of 20 or more has an honest owner | 0 of 2,842 | 0 of 2,550 |
| No record is forged | 0 of 130,376 | 0 of 137,139 |
| No record has expired | 0 of 129,881 | 0 of 136,681 |
| No client or watch goes back to a lower number | 0 of 131,418 | 0 of 138,238 |
| An update or withdrawal shows after 60 s, where an older word existed | 0 of 6,656 | 0 of 7,390 |
| A blocked owner is left out | 0 of 12,865 | 0 of 14,000 |
| At most 1% of lookups of saved keys fail or take over 5 s, before the overload | 20 of 3,149 | 12 of 2,776 |

Of the 32 in the last row, 18 were refused as "too busy". **With the waits inside bulk lookups the shares would be 3.4% and 3.6%,** in place of 0.64% and 0.43%.

- **The not-found** came in a bulk lookup, 41 s into the overload, for a lifetime of 30 s. The last version that the reader had shown had expired 11 s before, and the owner was running. The reader's watch showed only five liars 19 s later, and the owner again 25 s after that.
- **The four short pages** had 20 to 60 records of 100 and a cursor, and ended at the deadline. Those of seed 8303 came 74 and 82 s after an outage, at nodes that block nobody, and lacked one owner each. Those of seed 8304 began within a second before the overload, one at a node that blocks owners.
- **The late call** was a light client's not-found during an outage. It took 14.3 s, which includes starting and joining.

Some complaints fail no run. In an outage or the minute after, 38 first pages were short, all with a cursor. One of them ended after 6.9 s, and the others ran for 10 s or more. One reader showed a running owner as offline as the partition ended.
At the end, one member lacked 27 copies that it should have had with seed 8303, and one lacked 13 with seed 8304. That was not traced.

### A reading of ff688cc7

That commit leaves blocked owners out within the walk, in place of `refill`. The reading found no wrong answer that it adds.

**The owner whom a refill lost now comes.** The earlier reproduction was adapted to hold up the first further lookup by 6.5 or 10.5 s, before or after it runs, three times each way. The whole walk lacked the owner in 9 of 12 runs before the commit, and in none of 12 with it.
If the delay passes the deadline, the first page is short and the cursor brings the owner.

**The rewritten `TestARecordThatEndsBeforeAPageIsRefilledTakesNoPlace` is less strict in two ways.** It still catches a withdrawn record that keeps its place, and now checks for that record by name.

- The old test removed blocked owners before it counted, so one that took a place failed it. The new one passes if only first pages are filtered, though two other tests then fail.
- The old test blocked an owner whose record the call had already taken. The new one blocks it before. Without the two filters of gathered records in `take` and `breakOff`, it passes, and so do those two other tests.

A copy that blocks a second owner after `take`, and wants both blocked owners absent, passes at ff688cc7 and fails with either fault. Each of these trials ran three times.

### Why seed 8302 had pages of only liars

The guess was that `walk.takeFirst` left a lapsed owner to the cursor, while the renewal had not reached the key's closest members. The history supports the circumstances, but not that branch of the code.

- By their readers' clocks, the calls began 0.6 and 1.2 s before the old version expired, and they ended long after. About 3 s after they ended, no honest member among the 24 closest listed a version of that owner's. The renewal was then 26 s old, and 11 farther members listed it.
- That branch acts only on a page with no cursor, and then ends the call at once if any record is left. This key had about 40 liars' records, and its earlier pages of 20 had a cursor too.
- One call had 15 records of 100 and ended after 10.003 s, which points to a further lookup that met the deadline, and so to `breakOff`. The other had a full page of 20 after 9.2 s.

So the core's first page probably lacked the owner already, and a change to that branch alone would not cure it. The history does not show what the members answered, so this is not proved.

## The repeat at 9bff4781

Another model that wrote none of the code rebuilt the scripts from an older version of them and from the method above. So the figures cannot be compared one to one with those of b24fde5d. The network and the schedule of faults are as described, and these things differ.

- No writes under one key overlap. The receipts of renewals and of lots are not read, so a batch's "saved" is checked only by later lookups. Nothing checks that a member signs nothing before it serves.
- What members hold is compared only for records whose publish returned receipts. A watch's delay is checked only on keys with one owner.
- Six nodes block an early owner of each large key, and the libraries' keys have names, so that the changed code runs.
- Only 14 rules were tried on an altered history. All 14 complained.

The scripts were rehearsed once, with seed 9, and not changed afterwards. Each fresh seed then ran once, side by side on six cores each, while a large simulation ran at a lower priority. Each cell has the breaches and the checks.

| Promise | Seed 8301 | Seed 8302 |
|---|---|---|
| A saved record has 8 good receipts, for what was asked | 0 of 1,023 | 0 of 1,066 |
| Its signers are among the 20 closest reachable members | 0 of 976 | 0 of 1,008 |
| A library's batch saves all in the end, across a kill | 0 of 1,010 | 0 of 1,010 |
| A signer keeps its copy | 0 of 834 | 0 of 775 |
| A whole answer has every owner who is due | 0 of 4,581 | **1 of 4,524** |
| No record is missed three times in a row, before the overload | 0 of 794 | 0 of 795 |
| No record is forged | 0 of 130,819 | 0 of 144,189 |
| Its addresses or value are what its owner was asked to say | 0 of 44,353 | 0 of 44,178 |
| No record has expired | 0 of 130,324 | 0 of 143,821 |
| An offer for once is not prolonged | 0 of 2,489 | 0 of 1,491 |
| No client or watch goes back to a lower number | 0 of 131,842 | 0 of 145,255 |
| An update or withdrawal shows after 60 s, where an older word existed | 0 of 6,749 | 0 of 7,796 |
| The oldest providers of a large key stay on the first page | 0 of 1,582 | 0 of 793 |
| A page with a limit of 20 or more has an honest owner | 0 of 2,640 | **2 of 2,714** |
| A walk has no owner twice | 0 of 18,223 | 0 of 18,066 |
| A first page that is not full has every owner who is due, before the overload | 0 of 2,322 | 0 of 2,345 |
| The same in the overload, where both breaches are also counted above | 0 of 20 | **2 of 54** |
| A blocked owner is left out | 0 of 13,219 | 0 of 12,466 |
| An owner who is shown online has its new IP 40 s after it noticed a move | 0 of 564 | 0 of 533 |
| A peer's address record follows a move or a new port | 0 of 264 | 0 of 315 |
| An owner who stopped over 65 s ago is not shown online | 0 of 6,608 | 0 of 7,511 |
| A running owner is not shown offline | 0 of 2,060 | 0 of 2,099 |
| Those who are online come first, counting all pages | 0 of 20,494 | 0 of 20,458 |
| A watch shows a change within 70 s, and ends only with its node | 0 of 191 | 0 of 182 |
| A bulk lookup has one line for each key, and a light client exits with 0 just when it has records | 0 of 686 | 0 of 698 |
| A member holds its homes' records when it begins to serve | 0 of 1,331 | 0 of 1,088 |
| A call ends by its deadline | 0 of 19,624 | 0 of 19,872 |
| It has a documented status and keeps to its limit, and no node crashes | 0 of 22,235 | 0 of 22,264 |
| At most 1% of lookups of saved keys fail or take over 5 s, before the overload | 12 of 2,903 | 8 of 2,963 |

Of the 20 in the last row, 7 were refused as "too busy", and 13 asked for 100 records and took over 5 s. **With the waits inside bulk lookups the shares would be 4.7% and 1.1%,** in place of 0.41% and 0.27%.

| What faults cost | Seed 8301 | Seed 8302 |
|---|---|---|
| Restarts on the same, an old and an empty disk | 20, 33, 19 | 15, 29, 15 |
| A single lookup of a saved key when healed: p50 and p99 | 0.37 s, 3.1 s | 0.34 s, 2.5 s |
| Such lookups that failed during an outage | 212 of 703 | 118 of 706 |
| … in the minute after one | 144 of 2,644 | 91 of 2,783 |
| … in the overload | 434 of 459 | 412 of 466 |
| Short first pages that lacked a due owner, in an outage or the minute after | 21 of 2,913 | 11 of 2,977 |
| Lookups of absent keys that failed when healed | 4 of 509 | 0 of 537 |
| Publishes when healed: failures, and p99 | 0 of 589, 3.0 s | 0 of 597, 0.8 s |

### What failed

All three wrong answers of seed 8302 came in the overload. Each lacked a record with a lifetime of 30 s, whose owner was running and renewing it.

- **One lookup said not-found,** having begun 24 s into the overload. No member listed a live version of that offer at the end. Probably the renewal was late, as in the audit's case in [bugs.md](../docs/bugs.md).
- **Two first pages of another key had only liars' records,** 15 and 20 of them, and a cursor. The key's only honest owner had been first on its pages. A renewal existed that was live until 6 s after both calls had ended, and one of the two readers had itself returned it 1.4 s before it asked again.
  Eleven members listed that version at the end, both readers among them, but none of the key's 24 closest did. The owner began an update during both calls. The cause was [traced only in part](#why-seed-8302-had-pages-of-only-liars).

**The rehearsal failed too,** with two such not-founds in the overload, both for lifetimes of 30 s. Two of its pages with a limit of 100 were also cut short there by the deadline. It had 18,115 lookups, and 17 of 3,317 failed or took over 5 s when healed.

These complaints came in an outage or the minute after, and fail no run.

- All 32 short pages had a cursor, and 8 were at nodes that block owners. Three of those 8 came within 3 s. The other 29 had run for 10 s or more.
- With seed 8301, one reader showed running owners as offline five times. They were on the other side of the partition.
- One answer with seed 8301, and 8 in the rehearsal, showed a moved owner online at its old IP, within 23 s of that owner's restart. The script leaves a moved node listening on its old public IP, so it probably announced that when it started.

### A reading of the changes since b24fde5d

- **A refill can still lose an owner who renews.** If a record expires while `refill` reads on, it is dropped, and the cursor skips its owner. A test that is not in the suite gave the oldest of 8 owners a lifetime of 6 s, blocked another, and held up the refill of `Find` for 6.5 s.
  The whole walk had 6 owners, and a fresh lookup had 7. With the `block.go` of b24fde5d the walk lacks that owner too, but its first page has 3 records of 4. Now that page is full, so nothing shows the gap. [ff688cc7 mended it.](#a-reading-of-ff688cc7)
- `refill` gives up at the first "too busy" or time-out of a further lookup, where `readPages` tries later pages again until the deadline. That may explain the three quick short pages.
- A call of `SetNames` that waits for another's turn gets none of its progress, so it can report a stalled disk after 10 s on a sound one. A call that fails can have written some of its batches. Both were read from the code.
- `TestALargeLibraryIsListedInOrderAfterARestart` checks as much as before, but no longer runs beside the other tests, so its load is lighter.
- Real lab runs now do tell a marooned node the network's size, which is [less strict](test-changes/full-size.md).

The brief's four promises each have rows above, and [promises.md](../docs/promises.md) states them without a change of meaning. Beyond [the list below](#what-was-not-checked), three things on that page have no rule here:
that the 99% holds separately for each way of drawing keys and each behaviour of the liars, that overload ends when its cause does, and that no peer is indispensable.

## The promises at b24fde5d

Both runs are of b24fde5d, side by side on six cores each, while the test suite ran too. Each cell has the breaches and the checks, summed over the rules of its row. A check of freshness counts only if an older word existed.

| Promise | Seed 8101 | Seed 8102 |
|---|---|---|
| A saved record has 8 good receipts, for what was asked | 0 of 3,671 | 0 of 3,915 |
| Its signers are among the 20 closest reachable members, for renewals too | 0 of 2,510 | 0 of 2,666 |
| The same for each key of a library's lot, with good receipts and an honest signer | 0 of 4,584 | 0 of 5,217 |
| A batch calls a key saved only with receipts, and saves all in the end, across a kill | 0 of 2,136 | 0 of 2,272 |
| A signer keeps its copy | 0 of 3,962 | 0 of 4,205 |
| A whole answer has every owner who is due | 0 of 5,179 | 0 of 5,231 |
| … of those, walks by cursor | 0 of 1,711 | 0 of 1,640 |
| … keys of libraries | 0 of 1,152 | 0 of 1,137 |
| … bulk lookups | 0 of 929 | 0 of 926 |
| … light clients | 0 of 228 | 0 of 221 |
| … pointers | 0 of 208 | 0 of 219 |
| No record is missed three times in a row, a time-out being a miss | 0 of 827 | 0 of 812 |
| No record is forged | 0 of 120,858 | 0 of 118,628 |
| Its addresses or value are what its owner was asked to say | 0 of 53,907 | 0 of 48,208 |
| No record has expired | 0 of 120,858 | 0 of 118,628 |
| An offer for once is not prolonged | 0 of 1,995 | 0 of 3,310 |
| No client or watch goes back to a lower number | 0 of 77,448 | 0 of 70,218 |
| An update or withdrawal shows after 60 s | 0 of 6,978 | 0 of 7,971 |
| … of those, after the owner lost its disk or went back to an old one | 0 of 2,830 | 0 of 3,159 |
| … keys of libraries | 0 of 575 | 0 of 864 |
| … bulk lookups | 0 of 1,143 | 0 of 1,695 |
| … light clients | 0 of 547 | 0 of 600 |
| … pointers | 0 of 363 | 0 of 372 |
| … lines of watches | 0 of 947 | 0 of 369 |
| Overload costs no right answer | 0 of 374 | 0 of 263 |
| The oldest providers stay on the first page | 0 of 3,710 | 0 of 3,516 |
| A page of 20 or more has an honest owner | 0 of 3,283 | 0 of 3,275 |
| A page keeps to its limit, and a walk has no owner twice | 0 of 28,504 | 0 of 28,595 |
| A first page that is not full has every owner who is due | 0 of 2,630 | **2 of 2,656** |
| A blocked owner is left out | 0 of 8 | 0 of 169 |
| An owner who is shown online has its new IP 40 s after it noticed a move | 0 of 497 | 0 of 315 |
| A peer's address record follows a move or a new port | 0 of 205 | 0 of 170 |
| An owner who stopped over 65 s ago is not shown online | 0 of 425 | 0 of 237 |
| A running owner is not shown offline | 0 of 1,913 | 0 of 1,869 |
| Those who are online come first | 0 of 1,613 | 0 of 1,769 |
| A watch shows a change within a minute and one lookup, and ends only with its node | 0 of 198 | 0 of 222 |
| A bulk lookup has one line for each key, and a light client the right exit code | 0 of 545 | 0 of 531 |
| A member holds its homes' records when it begins to serve | 0 of 7,707 | 0 of 9,105 |
| It signs nothing before that | 0 of 7,124 | 0 of 7,386 |
| A call ends by its deadline | 0 of 15,023 | 0 of 14,969 |
| It has a documented status, and no node crashes | 0 of 21,721 | 0 of 21,569 |
| At most 1% of lookups of saved keys fail or take over 5 s | 8 of 3,455 | 5 of 3,503 |

Of the 13 in the last row, 9 were refused as "too busy", 2 took just over 5 s, and 2 were the short pages. That row leaves out how long a key waits in a bulk lookup. **With those waits it would be 3.0% and 1.7%.**
No answer was outdated or lacked an owner during an outage either, or where no signer was left.

| What faults cost | Seed 8101 | Seed 8102 |
|---|---|---|
| Restarts on the same, an old and an empty disk | 14, 24, 25 | 18, 27, 20 |
| A single lookup of a saved key when healed: p50 and p99 | 0.37 s, 2.8 s | 0.33 s, 2.8 s |
| Such lookups that failed during an outage | 114 of 630 | 84 of 596 |
| … in the minute after one | 88 of 2,239 | 64 of 2,608 |
| … in the overload | 263 of 332 | 287 of 359 |
| Lookups of absent keys that failed when healed | 4 of 575 | 0 of 519 |
| Publishes when healed: failures, and p99 | 0 of 700, 0.9 s | 0 of 749, 1.3 s |
| Changes that a watch took over 5 s to show, outside outages | 3 of 78 | 1 of 126 |
| Members who came back together served after | 6 to 54 s | 19 to 55 s |

## Earlier runs

Each was run once, on three cores of a busy machine. None had a forged, expired, outdated, rolled-back, lost or falsely saved record.

| Commit | Seed | Lookups that failed or took over 5 s | Other complaints |
|---|---|---|---|
| f2a0b05f | 1 | 1 of 3,422 | **3 answers had a moved owner's old IP,** and 5 more near an outage. One short page. One record's 8 signers all lied |
| f2a0b05f | 2 | 395 of 3,219, or 4 without the checker's mistake | 1,083 missing seniors and one copy that a member lacked, both by the checker's mistakes. Two short pages |
| f2a0b05f | 3 | 0 of 3,338 | 9 forgotten and 19 unrepaired copies, by the checker's mistake |
| 81b0e1dc | 4 | 2 of 3,342 | |
| dd15f1c2 | 5 | 5 of 3,265 | **8 answers had an old IP,** and 12 more near an outage. Members were slow to serve |
| bf92e603 | 6 | 9 of 3,378 | Members were slow to serve. A burst of 16 publishes at one node took up to 11.5 s |
| 52dce7e8 | 7 | 4 of 2,799 | Members were slow to serve. One short page. One of two overlapping publishes was refused as overtaken |

The overload was added after seed 1 and given its present form after seed 2. Bulk lookups have asked who is online since seed 2, and writes have overlapped since seed 7.

**The old IP was a wrong answer.** `Node.revise` rebuilt each record from its signed bytes, and so dropped the address that a heartbeat had brought. A moved owner was then shown online at a dead address, in bulk lookups and on pages that had a blocked owner. 0b79b68e mended it.

**Members were slow to serve** from f4cc11c2 on: about a minute after a restart, and two had not after 236 s, against 15 to 40 s before. Liars kept them lagging by listing versions that do not exist. bdb08283 mended it. No rule had complained, since it cost only time.

**The short pages** had 19 records of 20 and a cursor, all at the node that blocks an owner. Probably a record is dropped after the page has been refilled. That was not proved, and it is in [bugs.md](../docs/bugs.md).

**The record that only liars signed** was an address record, 3 s after an outage. The nine closer honest members were all catching up, so the eight liars were among the 20 closest. The promise allows that.

## The checker's own mistakes

A second reader accepted these three changes.

- It took a key's first six honest owners for seniors. With seed 2, liars had stored decoys just after the first publish, and those count among the seniors. The first owner was on all 490 pages. The rule is unchanged, and the load now publishes the seniors before any liar joins.
- It read `/v1/held` at the node that blocks an owner, where that owner is left out by design. That pair is now skipped.
- It wanted an honest signer for every record. That is promised only for a library's lots, so other cases are now reported and fail nothing.

## What was not checked

- **Size.** There is one zone, and too few members for caches. So no lookup went to another zone or to a hot key's caches, and no store was large enough for the vault. The overload did not bring out the outdated answers of the [50,000 nodes](gauntlet.md) even at f2a0b05f, so it says little about their cure.
- **Placed IDs,** crowds, a newcomer with no honest contact, and liars written against this round's rules. [The second reading](test-changes/check-4.md) has what those could do.
- **Fair chances** on a first page, and bounds on upkeep, memory and rates.
- **Power cuts and damaged disks.** A killed process loses nothing that it has written. No record lived for more than a few minutes, so nothing that takes hours was tried.
- **The tracker, the IPFS router, IPNS, introductions, VPNs, IPv6 and the Go package.** Of the commands, only the light client's were run.
- **Waits in bulk lookups,** which queue by design. Their failures count, and their time does not.
