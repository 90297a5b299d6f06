# Attacking caches, pages, the window and the address vote

Someone who had written none of the core read what [the first attack](attack-grid.md) had left out, and tried to win within the brief's limits. Every figure is simulated, one run each.
"A test" means a test on virtual time that failed before the cure. Most are in `cache/attack_test.go` and `query/followup_test.go`.

## Wrong answers

| Attack | Before | The rule that had failed | After |
|---|---|---|---|
| One Sybil keeps a reader following up, and shows a withdrawn record in the last round | it was returned, although 23 holders had listed the withdrawal | A version that is listed and not shown must keep the older one out | left out (a test) |
| A reader's follow-ups are lost or refused once, on a key with 100 owners | a withdrawn record was returned | A round that most witnesses miss says nothing | asked again (a test) |
| Strangers ask a cache about one owner, push the answer out of its memory, and ask again | 22 of 24 caches vouched for an old version, where a quarter of the holders withhold | Nobody but the peer itself may cause a new draw | 1 of 24 (a test) |
| IDs in a group replay, while its honest caches refuse follow-ups | the old version was returned | Added IDs must not make up for the unheard | the reader goes home (a test) |
| A flood in a reader's name has the honest holders say "busy" to it | the replayers' version was returned | "Busy" is as unheard as silence | fetched through others (a test) |
| A hoarder replays an old, short version to a salted home, and fills its own account | the owner's longer update was declined there | A stranger's account must not decide an owner's room | the update's sender takes the copy over (a test) |

Keeping an owner out for a claim would let any liar hide anyone. So in the last round each claim is asked for by itself, where lack of room is no excuse, and a claim that is first made then counts only for an owner who has just come up.

## Hidden keys, and time

    lanternway-lab sim scenarios/scattered.toml --out out --set attack.0.behave=lure --set attack.1.behave=lure

For `lag`, also set `network.nodes=300`, `attack.1.ids=60`, `network.unreachable=0`, `load.lookups_per_second=300` and `duration=2m`.

| Attack | Before | The rule that had failed | After |
|---|---|---|---|
| `lure`, with two fifths of the members | 98.8% | One honest cache is enough only if it has the page | 100%, and 99.8 and 99.6% on seeds 101 and 102 |
| The same by IDs placed in every group | not found | The same | found (a test) |
| Every group says for ever that it is filling | by the source, a time-out | Advice may cost time, and no more | home after 2.5 s (a test) |
| 100 `freeze` IDs at one key of `eclipse-1k` feign a flash crowd | a p99 of 4.1 s | Added IDs must not lower the bar for making readers wait | 1.0 s |
| `lag`, with a third of the members | 98.4% | No queue of ours is longer than a reply has just taken | 99.93%, and 99.96 and 99.92% |
| 64 strangers without work ask a cache about made-up owners | none of its own lookups began | Strangers' work must not keep ours from beginning | within 2 s (a test) |
| Eight IDs have a cache fill a crowded key | 215 requests for 8 | A fill is paid for one home | none (a test) |
| 10,000 IDs in a zone, 250 of them in a clump in a peer's column | 60% of its polls | When both lists looked flooded it took the zone, which really was | under 17% (a test) |
| IDs fill both lists evenly | it is voted to a false address | Voters must be a fair sample of the network | not within 15 minutes, at three fifths (a test) |
| `/dns4/NAME/tcp/80/ws/p2p/ID/p2p-circuit/tls` in a record | the IPFS router passed it on, so a name could lead plain requests to the LAN | TLS must be spoken first | refused (a test) |

With echoes that never cut the window, `lag` gave 99.98%, so that is all there was to gain. Publishes under `lag` are saved 97 to 99% of the time. That is `drag`'s open problem, which gives 95% on the same scenario.

The address vote tips well below a half, since silent voters count for only half a vote. In 100 trials of an hour on the ballot alone, liars won none at a third of the polls, 1 at 40%, 49 at 46% and all at 50%.

## Idle groups: the options

Honest caches that are idle beside liars who have a page look just like liars who are idle beside honest caches. Only their number differs.

| | |
|---|---|
| Go home if any cache lacks the page | Freezers would send nearly every reader of a hot key to its holders. |
| Let one reader pay for a fill | That is 24-fold amplification. |
| Have idle caches pass on two holders' first records | It costs a second kind of vote, and those owners would be fringe, whom one liar can decline. |
| **Never pass over 8 caches that lack the page, or are mute** | Chosen. It fails where fewer than 8 honest caches are heard, as the fringe already does. |

It has a price. Cut down to 3,000 nodes, `starved` went from a p99 of 1.6 s to 1.9. In the first 30 s of a flash crowd of 900 lookups a second among 20,000 nodes, the p99 went from 3.8 s to 4.0, and the busiest peer
from 621 packets a second to 768. With the limit of 2.5 s on readers in a flash crowd too, those were 4.4 s and 918, so they are exempt.

**`hot-flux` was worse for these cures.** [caches.md](caches.md#what-each-change-did) has the cause and its cure. These are one run each of its first minute. The failures are incomplete pages and time-outs, and no answer was wrong.

| | Success | Busiest peer, packets a second |
|---|---|---|
| cfbaa7e | 99.7% | 617 |
| 6e3ba52, just before the cures | 99.1% | 1,224 |
| With them, and readers exempt from the 2.5 s only while groups are still opening | 86.8% | 1,646 |
| Exempt in any rush, as they now are, and without the queue's check on fills, the silent holders who are asked besides, and the limit on mute caches | 96.8% | 1,537 |
| That, with no limit on idle caches in a rush, and a laxer check of the queue | 95.9% | 1,708 |

So the rest of the loss is not in those rules. It may be in the follow-ups, the window or the fetches from busy holders, or it may be chance. The code as it stands has no finished run.

## What did not work

- **Filling the tests of announced addresses.** 1,000 announcements a second to each of 12 members kept a newcomer off up to all their lists for 2 s, and off none after 17.
- **A flood in a reader's name that leaves only silence.** The last phase already fetched through others.
- **IDs beside a peer behind a NAT.** With 8, 11 or 14 who deny it, and a third of the other witnesses lying or silent, a live peer was called gone in 2 of 900 checks. With 14 it was unknown in a sixth.
- **Listers who name every witness at a victim's address.** The victim got three times what they had sent, which is the usual bound.
- **Mangled replies** from a third of 200 peers, as caches and as witnesses, crashed nothing and shortened none of 40 pages.
- **Bluffers around a cache's key** make one fill cost up to 600 requests. That works, but most go to the bluffers, and it is not mended.

These were read and not run: high-water marks and their floors, raises, links, and the tracker. I saw no way in beyond what [the threat model](../docs/threat-model.md) lists.

## Two weak spots that stay

`old-providers` gave 98.0%, 100% and 95.3% on seeds 41, 1 and 2, all of it buried seniors. With `decoy` alone among 2,000 nodes, `honest_first` was 99.1% before and after. As [pages.md](pages.md) found, both come from homes in which
liars are about half of those heard. Nothing that is signed says who came first, since an owner dates its own record, so a reader or a new holder has only the vote. I found no rule that helps the honest side and not a lying one of the same size.
