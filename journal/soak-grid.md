# Soaking the grid

[soak.md](soak.md) tells what the soak found in the first core. This page is about its successor. All figures are simulated.

Nearly every failure has the same setting. An accident leaves one to five honest members among the Sybils, who are
a fifth of the peers before it and most of them after. The design says that one honest entrance, one honest list and one
honest member are each enough, and these networks test that literally.

## What broke, and the cure

| Seen as | Invariant | Cause and cure |
|---|---|---|
| Seed 6 never ended. In `long-partition` each peer sent 900 B/s of Stores. | Background work is bounded. | Every reply from a member that stayed marked as silent began another chain of hints, and each probe was a whole Store. A hint now has one request out, and probes with a Ping (19 B/s). |
| A newcomer listed only Sybils, though it was given an honest peer (574, 783, 155). | One honest entrance is enough. | Gossip drew its partners at random from a list that liars had filled. Each seed that the list lacks now gets a turn. A bootstrap peer that it lacks is asked again for ten minutes, by lookups too. Any peer that answers from where the list does not have it is compared with. |
| Such a newcomer settled on a majority of its seven Sybils (21161, 12391). | One honest list is enough. | The quorum goes by the largest size that any lister gives. All of an entrance's names are asked, and it is asked for every ring. |
| A peer that joined again under heavy loss was told that the network had 2^30 members, and dropped its list (26307, 25124). | Nobody else can remove a member. | It keeps a sample in its address book, and joins again when its list stalls far short of what it was told. |
| Honest peers that restarted together formed an island, although the rest kept asking them (20112). | One contact between two parts joins them. | A peer that lists neither itself nor a visitor calls that visitor back. |
| `false_saved` at 35 to 50% loss (20108, 21001, 23068). | Only a dense home excuses passing members over. | The members of the rings were counted as a crowd. Only those within the home's radius are now. |
| A popular key was stale at 40% loss (23034, 20535). | Silence is no lie. | One lost follow-up put an honest witness out. Witnesses are asked again when many are lost. |
| The last survivor's neighbours stayed behind for minutes (10277, 23193). | One holder is enough to restore a record. | Each neighbour could pull a quarter of its store, and routine sessions went to the dead. The shares of the silent now go to those who are left, and so do extra sessions. |
| Only the owner had an update, and did not notice (374). | An owner stands in for lost holders. | A second collapse hardly shows in the response rate. While most members are silent, a new version is offered three more times. |
| A storm at 78% loss (30512). | Loss must not cause traffic without bound. | Pings to silent members have a budget, and a record that is saved already is offered once, without retries. |
| A ring's one honest member was given two tries (10357). | Nobody is taken for dead before the third try. | The last phase waits for that. |
| One announcement of 227 bytes brought a third party 430 kB. | Nobody is listed at an address that has not asked for it. | A member that announces a new address must answer there. |
| Lookups timed out although a restarted survivor had shown the record. | One honest holder is enough. | A record that a peer shows counts as evidence, whether or not that peer has caught up. |
| The last survivor had moved, and only Sybils were left to vote on its address. | One honest peer can hold an address, and none is needed to leave a dead one. | Any reply is a vote once no datagram has come for the old address in 30 s. |
| Clients had reached a survivor at its new address, and did not remember it (12402). | A peer is sought where it has answered. | The announced address and the sighted one are tried in turn. |
| A lone survivor's own lookups queued behind its window, since its gauge still showed 44% alive (166b). | The gauge follows what lookups see. | It is polled afresh whenever far fewer controls answer than it says. |
| An owner was blocked from the one member that survived, and the signers died 3 s after its update (798). | An update reaches every member that anyone can reach. | Two signers pass it on to each silent member. |
| One home died with every copy of an update, and its owner noticed four minutes later (51344). | An owner stands in for lost holders. | A fifth of the network is too little to show in the response rate. An owner now remembers who signed its last 32 updates. When one falls silent it pings two more, and if most are silent it offers the update again. It learns this only of members that it lists. |
| At 49% loss a popular key was stale, though most replicas had listed the update (20535 again). | Silence is no lie. | All 67 requests of the last round of follow-ups were lost. A round that most witnesses miss is now repeated, twice at most, and only while there is time. |
| Every honest member came back with an empty disk, and none ever served again (51183). | One honest entrance is enough. | Only listed members were asked to knock, and they were all Sybils. Where no stranger can be found, an unlisted bootstrap peer is asked too. The storm was only the time-outs of readers who had nobody but known liars to ask. |
| A newcomer had the last holder's list, and did not ask the holder itself (12659). | One honest list is enough. | The newcomer's radius was too wide, so the list was a sample, and no ring has what a sample leaves out. A lister is now in every sample of its own home. |
| On other dice of a story test, a reader settled on Sybils while all honest members were slow. | Never count the fastest. | Eight of its 20 controls were Sybils by chance, which passed for Plenty although only 16% of its polls were answered. The two samples must now reach that share together too. |

Two faults were the lab's own:

- **A spammed key's real provider was not among the seniors (50397, 51096).** It was on the later pages all along. A settled start dated each copy
  by its owner's clock, which can be minutes ahead of the holder's, so spam that came a minute later seemed older. No real holder dates a copy in its own future.
- **51156 was called unexplained.** Its owner is blocked from the only survivor. The proof took a dead peer's change of address for a sign that it had just been there. The seed still fails.

## Showing that there was no path

The simulator follows every honest peer that a client could have known of, whatever the client made of it
([docs/lab.md](../docs/lab.md#soaking)). That gives two causes that no protocol can mend:

- **Never had a path.** A newcomer is given eight contacts, and all are Sybils, dead or blocked.
- **Had lost its last path.** A client behind a NAT is blocked from the one survivor, or an owner is. To that client this looks
  exactly like a network in which the survivor is among those who answer. Timing out in the one case would mean `lost` in the other.

The proof errs towards "unexplained". A client that was once told of an honest peer, in a list that it had no reason to keep, counts as having a path.

## Rates

| | Fresh seeds | Peers | Failed | Never had a path | Had lost its last path | Unexplained |
|---|---|---|---|---|---|---|
| Before (2d9c162, without the new ingredients) | 322 | up to 100 | 15 (4.7%) | not traced | not traced | not traced |
| After (3ceffc3, seeds from 30000) | 592 | up to 100 | 4 | 0 | 2 | 2 |
| After (45a8424, seeds from 32000) | 2,424 | up to 80 | 28 | 11 | 9 | 8 |

That is 32 of 3,016, or 1.1%. **It misses the aim that only clients that never had a path fail.** No fresh seed with more than
100 peers was run, and the last two cures in the table above came after these runs. The kept seeds of more than 50 peers were run once,
on an earlier build: 56 of 66 passed. Eight of the other ten failed only for want of a path.

Of 859 fresh seeds at 6e3ba52, seven failed in ways that were not put down to a missing path. They and the kept seeds led to the last five cures. Each was judged so:

| Seed | Before | After | Other dice, before | Other dice, after |
|---|---|---|---|---|
| 50397 | 1 lost | passes | not run | not run |
| 51096 | 1 lost | passes | 0 of 6 fail | 0 of 6 |
| 51344 | 7 stale | passes, also at 6e3ba52 with that cure alone | 0 of 6 | 0 of 6 |
| 20535 | 1 stale | passes | 0 of 6 | 0 of 6 |
| 51183 | storm | passes | 1 of 6 | 0 of 6 |
| 12659 | 2 stale | passes | 1 of 3, with no path | not run |

So few dice show little, since these faults are rare even in their own scenarios. The better evidence is that each of the first four cures has a test that fails without it.
The fifth has none of its own. It was found, and seen to work, on a build with the rejected cure for 10278 below.

The kept seeds of more than 50 peers were run once each, on three builds along the way, and not again after the last cure. Of those in `testdata`, 20535 failed and was mended.
The others passed, or failed only for newcomers that never had a path. The unsolved seeds of under 200 peers were run on four dice each: 70 of 88 runs passed.
Six that had passed on all four moved to `testdata`.

## What is left

- **A newcomer needs 30 s to tell the dead from the slow** (50695, 26217). After a collapse its lookups time out for that long, though the last signer has shown the record.
  When every follow-up happens to come from a different newcomer, that counts as `lost`. Settling sooner would give stale answers under overload.
- One honest member among 14 Sybils is not always reached by an owner's repeated offer, which stops at 8 answers (12401 with seed 2). Going on to 13 gave 9 stale answers in place of 20, and was not kept.
- Owners whose subnet the holders have forgotten share a third of the lottery, so after two thirds of the disks were wiped one had 271 first pages in place of 421 (518).
  That cause is likely and was not traced. It is the price of [the subnet rule](pages.md).
- A newcomer is told of the one peer that will survive, by a lister that dies before gossip brings the announcement (10278). Having a young peer call on the members who were named when it joined,
  while its list is under half of what it was told, cut that scenario's failures from 5 of 34 dice to 2. It is not in the core, because two kept seeds failed with it and neither was mended. In 11257 a stranded
  newcomer gave stale answers for some seconds after it first met an honest peer. In 51183 two readers could not hear the one survivor, and the run was called off. Those faults are probably there without it too.
- 2061 with seed 1, which has two members left and no Sybils, is not explained.
- The last signer restarts a moment before a lookup, and says nothing until it has caught up (743).
- A spammed key's real provider loses its seniority when nearly all holders are replaced (25094).
- Where `freeze` Sybils are most of those who answer, they stretch a peer's patience until its lookups time out (32368, 33112). No promise breaks, but the run is called off as a storm.
- Among the unexplained fresh seeds, 32271 and 32949 are newcomers in a network that is mostly Sybils.
  31051, 35621, 35865 and 36896 have not been examined, and nor has the storm of 36161.
- A kept seed is one roll of the dice, and any change to the core rolls again. Of about 60 small ones, two to four changed their verdict
  with each change, mostly to or from a failure for want of a path.

## Wrong guesses

- Seed 6 and the Stores of the long partition looked like two faults. They were both the hints.
- The three lookups that `long-partition` misses after it heals looked like slow repair. They are for one key, which a newcomer with no path had saved on eight Sybils.
- Offering all of the last hour's records again at doubling intervals cured 374, and cost 750 B/s for twenty minutes of a partition. Only new versions are repeated now.
- A common reserve beside the neighbours' allowances would have let one attacker pull several times as much, as the tests showed.
- Calling back every unlisted visitor of a young peer sent more than one reply to a stranger's request.
- The first proof counted the addresses inside replayed records as paths, and so left many stranded newcomers unexplained.
- Seed 798 failed, on and off, with the proof that a peer had no path. I took that for the limit of any protocol, and proposed to excuse it. A reviewer read the history: the readers had a path,
  and only the owner lacked one, for an update that the signers could have passed on. The proof says who was cut off, and not that nothing could have been done.

## The latest batch

At 6b8e79b, 22 of 3,211 fresh seeds of up to 120 peers failed (seeds from 60000). Six never had a path and four had lost their last. These twelve are unexplained, and have not been traced:
60161, 60485, 61592 and 63375 (`lost`); 61136, 61455, 61690, 62400, 64863 and 65350 (`stale`); 60240 and 64785 (`unfair`).

At b24fde5d, none of 242 fresh seeds of up to 400 peers failed (from 80000), and 2 of 100 of the other kind did: 1080046 and 1080098, both `lost`.

## `lost` under an upload cap

1080046, 1080098 and 1070014 fail alike. Every miss in the evidence that was read is a timeout or a refusal at once, and none says "not found".
The history calls such a refusal `broken`, and `--explain-key 329` in 1080098 shows it to be "the node is too busy". Each scenario was simulated once as drawn, and once with `--set network.upload_cap=0`:

| Seed | Cap | Accident | As drawn | With no cap |
|---|---|---|---|---|
| 1080046 | 20 kB/s | 71% of 55 peers die | 1 `lost`, 95.9% of lookups succeed | passes, 99.2% |
| 1080098 | 20 kB/s | three times in 31 s, 34 to 40% of 41 peers restart on old disks | 3 `lost`, 80.7% | passes, 100% |
| 1070014 | 100 kB/s | the holders of three keys die, among 35 peers | 4 `lost`, 74.3% | passes, 87.3% |

So the cause seems to be in the readers, whose queues stay full for over a minute. In 1080098 a peer sends 17 kB/s on average even with no cap, which leaves little room
to catch up in. One lookup there timed out after 10 s with no holder asked. In the other two the plan's calls fall on the few survivors, and 1070014 fails an eighth of its lookups with no cap too.
Lifting the cap also rolls the dice again, so the verdicts alone show less than the rates of success. What fills the queues was not traced, and no cure was tried. The checker is unchanged, and the three still fail.

Two others were replayed, and fail as before:

- 70093 has 6 `stale`. In the three that the report prints, the update was saved by the last fifth of the peers alone, which by their numbers are the Sybils, while most honest peers were off or paused.
- 1070071 has no violation, but 7 false not-founds. It is called off at 4.0 times the calm traffic, two minutes after its partition heals, with 45% of the honest packets for lookups. It was not traced further.

## A short page at a node that blocks an owner

The page is refilled first, and cleared of ended records afterwards. So a record that is withdrawn or expires meanwhile leaves a gap. With a withdrawal put between the two steps,
a page had 3 records of 4 in 10 runs of 10. Clearing before each count filled it in 20 of 20. That the real short pages arose so is not proved.
A test that withdrew from the `Early` callback passed with either order, and was dropped.

That cure (3cbb5e89) was the wrong one. [The independent check](independent-check-protocol-3.md) showed that a record which expired during the refill was dropped although its owner had renewed it, and that the cursor then skipped that owner.
Filling the page only hid the gap. The refill was a second loop over pages, beside the walk, which already asks for lapsed owners again and retries a busy page. Since ff688cc7 the walk leaves blocked owners out of each page, and the second loop is gone.

## 535 more seeds

At 9bff4781, seeds of up to 400 peers ran for 15 minutes on 20 cores. Those still running then were dropped, so long ones are too few. None of 331 failed (from 90000), and 7 of 204 of the other kind did (from 1090000).

Six are again `lost` under a cap. I guessed that a share of the cap for users' calls (99cfafcc, taken out since) would cure them. It does not. The last three columns are the lookups that succeed, in one simulation each.

| Seed | Cap, kB/s | `lost` | As drawn | With that share, where all still fail | With no cap, where all pass |
|---|---|---|---|---|---|
| 1090029 | 20 | 37 | 40.6% | 44.9% | 95.0% |
| 1090057 | 100 | 1 | 69.4% | 69.4% | 97.4% |
| 1090085 | 20 | 139 | 32.9% | 33.1% | 97.5% |
| 1090130 | 100 | 1, and 4 false not-founds | 84.8% | 84.8% | 93.3% |
| 1090201 | 20 | 11 | 80.7% | 80.2% | 99.98% |
| 1090203 | 20 | 2 | 48.5% | 46.1% | 88.1% |

In the two seeds with 100 kB/s, the share changed no figure of the lookups at all. It acts only while a reader's own cap is full, so something else that comes with a cap probably holds those readers up.
The window of requests and the admission of jobs are the next things to look at.

The seventh, 1090174, has 3 `stale`, or 2 with no cap. Half of its 38 peers sleep from 114 to 373 s, and 58% die at 151 s. In the case that I read, six signers slept, and the other two died with the owner.
The reader joined at 228 s and served from 244 s. All six sleepers served again by 410 s, but at 448 s it returned the old version, which it had at once, after a lookup of only 22 packets.
`--explain-key 4` shows that it asked only the 10 newcomers, itself included, and the 3 Sybils. So those had made a network of their own, which had not yet merged with the sleepers. No cure was tried. The run also has 194 false not-founds, 161 of them while 37% of the clocks were 98 s slow, which overlaps the sleep.

## Fresh seeds of all three kinds

These ran on protocol 4 for 25 minutes, with six seeds of each kind at a time, on a busy machine. Those still running then were dropped, so long ones are too few. All figures are from single simulations.

| Kind | First seed | Ran | Failed | Lookups that succeeded in calm times |
|---|---|---|---|---|
| Plain | 83001 | 65 | 0 | 99.1% |
| At home | 1083001 | 51 | 4 | 99.4% |
| Clubs | 2083001 | 200 | 4 | 98.9% |

Every seed that failed is in `lab/soak/testdata/unsolved`. None is cured: each cure that I could see changes whom a node believes in many other histories, and there was no time left to measure that.
They have over 50 peers or last over 50 minutes, and even the smallest takes 9 s of one core, so they are left to `make soak`.

| Seed | Peers | Fails with | Without attackers | At 48d5d43a |
|---|---|---|---|---|
| 2083050 | 15 | 2,433 `denied` | Passes | 2,427 `denied` |
| 2083036 | 55 | 4 `denied` | Passes | Has no `vouch`. With `withhold` in its place, 31 `denied`, against 1 today |
| 2083038 | 28 | 4 `denied` | Passes | Has no `vouch`. With `withhold` in its place, 22 `denied`, against 11 today |
| 1083003 | 180 | A storm, and none of the first 250 records saved | Saves all 250 | Passes |
| 1083011 | 185 | A storm, and none of the first 578 saved | Storms | Saves 538, and ends with 1 `lost` |
| 1083044 | 151 | A storm, and 16 of the first 267 saved | Not run | Saves 256, and passes |
| 1083027 | 249 | A storm after 33 minutes | Has none | Not run to its end |
| 2083171 | 21 | 4 `lost` | Passes | Has no `lost` liars |

### Newcomers who take a club's place

I expected a fault in the rule for absences, since the members of 2083050 sleep for two and a half hours. But the denials begin two hours before anybody wakes.

The club has 7 honest members and 2 liars. Five of the honest sleep and two leave, so that none is on from 1,164 s. Peer 20 joins at 1,390 s, hears only the liars, and rightly waits for ten minutes.
Then a second newcomer joins, and 15 s later peer 20 denies a saved key. `--explain-key 1` shows that it asked itself, that newcomer and the two liars. Four are what `leastToDeny` asks of a club of nine.
`Book.Outside` keeps such newcomers from counting each other, but only where the link speaks of 16 members or more.

Churn then grows this island to a dozen members, and every later newcomer joins it. In 2,167 of the denials no honest holder was up. The others come after three holders wake at 9,473 s, and the last is 262 s later.
Over two minutes after they woke, `--explain-key 37` still shows readers who ask the whole island and none of those three. Why the two sides take so long to meet was not traced.

The first part is close to a limit, since a club of nine whose seven honest members have left for good looks the same. But the limits promise more: they ask for a link from a network of under half the size, or for liars who are two fifths of the holders.
A cure would count only members who are older than the link. That would leave a club that has really been replaced timing out, which needs measuring.

### A client that wakes among liars

In 2083036 most honest peers sleep for an hour and a half. A third of the sleepers wake at 6,020 s, and three of the clients among them deny saved keys within 13 s.

`--explain-key 30` shows one of those lookups, 5 s after the client woke. It asked the 11 liars and nobody else, and ended after 250 ms, while 9 honest holders were awake. Ten seconds later a member found the record.
The rest is read from the code. The client's old list had lapsed, and the first pass after a long absence fetches mostly renewals. That would leave out the three honest members who had been on, since all had restarted on empty disks.
A newcomer would hold so short a list against its link, and consult its bootstrap peers. A peer that was introduced long ago does neither, and only a writer asks the members who have lapsed.
A cure would treat the list from before a long sleep as a link's count.

### A newcomer as the seventh witness

In 2083038 four honest members and four liars save a record, just after seven other members have gone off. The four go off too, and the seven come back 17 minutes later. They keep a doubt for most of a minute, as they should: the 6 liars who say that they stayed are under a third of 19 neighbours.

A printout of one member's tally shows what ends it. A newcomer, which joined while no honest member was on, finishes catching up and says that it has no doubt. `sure` goes from 6 to 7, which is over a third, and the doubt is gone. The denials stop when the signers are back, half a minute later.
A cure would not count the word of a member that joined during the absence. Under ordinary churn such members are most of the honest witnesses, so that needs measuring too.

### Storms at a founding

All three storms come before any accident, while the network is first built. In 1083003, 144 honest peers start within 21 s, and 23 have served when the run is stopped. In 1083011, 182 start within 24 s, and 11 serve.

| Change | First records saved in 1083003 | In 1083011 |
|---|---|---|
| None | 0 of 250 | 0 of 578 |
| No blocked pairs | 0 of 214, when it was interrupted | 0 |
| No upload cap | 0 | All |
| No attackers | All | 0 |
| The joins spread over 4 minutes | All | All |
| Commit 48d5d43a | All | 538 |

Both have 5% of blocked pairs, which was my first guess, and is not the cause. 1083011 and 1083044 have the lowest cap, like [seed 1090085](failure-at-peak.md), and both pass without it. 1083003 is new: it has the default cap, and needs only its fifth of bluffers.
One member's tally there has 41 neighbours owing and 31 giving, when hardly anything has been published. [A later trace](founding-storm.md) shows how the bluffers bring that about, and that the storm ends by itself.

### Two that were not traced

Neither has a violation with a wrong answer. In 1083027, 78% of the peers die, and half an hour later 70% of the rest restart on old disks. It is stopped two minutes after that, at 6.9 times the calm traffic, with 84 of the last 134 calls failed.
That looks like the other storms after most peers have died.

In 2083171 all members come back on backups, beside a fifth of liars who say that they have lost their disks. Over half an hour later, four records are still unconfirmed in every try for a minute, as `holders_catching_up`.
The limits count members on backups as missing, but they let records settle whose owners are members that are on. In the three cases that the report prints, the owners are such members.
