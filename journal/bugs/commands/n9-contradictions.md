# N9: the documents contradicted each other, and promised less than the brief

**Found by** a reader who listed every promise with its source. **Partly open.**

**Cause.** When a run broke a promise, the case was written into the threat model or the checker's rules, and the promise was left standing elsewhere.

**Fix.** The four promises stand, and `promises.md` and the threat model now say that a case which breaks one is a bug. Of two sentences of our own the stronger is kept, unless it says why not below.

| | The stronger sentence | Now |
|---|---|---|
| 1 | Overload never costs a right answer | Kept. Mended for [thin readers](../lookups/r2-holders-put-out.md) and [forged floods](../overload/n7-floods-and-victims.md). Open for a home that is silenced altogether (R8) |
| 2 | Signers are among the closest 20 | Kept. [P3](../publishing/p3-saved-without-the-closest.md) and [R7](../membership/r7-newcomer-among-sybils.md) have what was mended, and what is left |
| 3 | Never an older version than the node has seen | **Only while it keeps its disk.** Nobody else knows what a reader has seen, and any copy of that elsewhere could be withheld by the same liars |
| 4 | Upkeep grows with the logarithm | **Not beyond 2 million.** If every key is one question away, the two lists' product grows with the network. More questions in a row would mend that, but each is one that liars can steer ([grid.md](../../grid.md)) |
| 5 | An owner who holds little always has room | Kept against the brief's 10,000 IDs: [K12](../holders/k12-declined-updates.md) |
| 6 | The first provider stays on the first page | Kept. [K10](../pages/k10-seniors-lost.md) mended two ways to lose it, and a home that is mostly liars is open |
| 7 | Not-found means that the holders have none | Kept, and made so by [R6](../lookups/r6-silent-home.md). The troubleshooting guide follows |
| 8 | IPFS provide's 200 means saved | **Or findable, with under 8 members.** Kubo gives up its whole round at the first failure, so 503 would leave a small community's other files unfindable. Nothing else calls such a record saved. `openapi.json` now has 401 and 403 for each route, and the router's other codes |
| 9 | A lookup times out after 8 s | All three figures were true: 8 s of asking, 10 for the call, 12 with presence. The design says so |
| 10 | A stopped node is offline after 65 s | Mended as far as it can be: see below |
| 11 | No peer is indispensable | **Unless it is the only one that strangers can reach.** There is then nobody else to ask. The founder has no other privilege |
| 12 | A peer catches up before it says what a key holds | Both are true. It gives no page and no vote, and only corrects a version that a reader names. Silence would hide an update of which it is the last holder |
| 13 | `make surge` demands 70% | Kept. That it is not reached every time is R13 |
| 14 | The results rest on 50,000 real nodes | False, and removed |
| 15 | The status shows another protocol version | **Not version 1,** which drops later datagrams without a word and cannot be changed |
| 16 | A record outlives its node by up to a day | That is the default. An owner may ask for more, and `online.md` says so |

**A replayed heartbeat.** An old heartbeat counted as online if most witnesses showed it, for the sake of wrong clocks. So liars who were most of a stopped peer's witnesses kept it online for 11 minutes, against honest witnesses' word.
One denial now makes that unknown. `TestOneHonestWitnessKeepsAReplayedHeartbeatFromCounting` failed before. It was not run on real processes.
The cost: if an owner's or a reader's clock is over 55 s off, one witness who lies or is blocked from the owner turns `true` into `null`. A reader who hears only liars is still deceived.

**Where the documents promised less than the brief.**

| Promise | What was admitted | Now |
|---|---|---|
| Saved | newcomers, doubling, flooded homes | Bugs P3, R7 and R8 |
| Saved | the IPFS provide | 8 above |
| Findable | the checker wants an honest survivor with its disk, a healed network, and 60 s | These say what a history can prove. A signer who lies or has lost its disk has no copy to find |
| Findable | floors of marks; Sybil majorities | Bugs R10 and K10, and the attacks on caches in the threat model |
| Not expired | by the client's own clock | It has no other. [K3](../clocks/k3-fast-clock.md) has peers confirm it |
| No rollback | an old or empty disk; members that catch up | 3 and 12 above |
| Fresh | every honest copy is down; early records | No answer can have a version that nobody holds. Early records are asked for, and marked |
| Fresh | newcomers, Sybils alone, floods, hot keys, disasters | Bugs R5, R7, R8, R12 and P12 |
| 99% | `hot-flux` and `online-day` miss it | Bugs R5 and R11. Absent keys are not saved keys, and a stopped reader gets no answer |
| Scale | never run at full size | Not shown, and the results say so |
| 10,000 IDs | they block saving, and fill stores | Bugs P11 and K12 |
| Disjoint paths | independent listers; IDs never expire | A lister's path has one hop, and shares it with no other. The brief asks for no expiry |
| Right answers under faults | not-found in an outage | Mended: 7 above |
| Nothing lost | a corrupt store; backups | Mended: [K8](../disks/k8-bad-block.md) and [N6](../disks/n6-going-back.md) |
| Security | unsigned links, floods, local programs | [N7](../overload/n7-floods-and-victims.md), and [its doors](../vpns-and-doors/n7-local-doors.md) |

**A tenth of a peer's contacts could not be used,** against the scenarios' bound of 8%. 5% are blocked by the brief's terms, and the rest had left and not yet lapsed. A member whose renewal is over 4 minutes late has nearly always left, and is now
treated like one that has been silent: it is asked last as a lister, and is not among the contacts that the status shows and that links are made of. That holds only while at most a fifth are late, since otherwise the peer itself has missed the news.
`TestListersWhoAreOverdueAreAskedLastUnlessManyAre` covers the choice of listers. In `TestAtMostOneContactInTwelveIsUnusable`, whose peer has asked nobody, the share falls from 15.3% to 10.4%. The first 42 minutes of `long-day`, with fewer records, gave 8.9%.

**So the bound is still missed.** A member that has left looks like any other for 14 minutes on average. The rest takes asking: a ping for each member that is listed anew would find the blocked, for about a fifth more upkeep by arithmetic, and was not built.

Neither would spare lookups their patience. Such a member stays in its homes until it lapses, and every member of a home is asked, since it may be the last holder. To lapse 6 minutes after leaving would take several times the gossip.

**Tests that are expected to fail.** `TestAReaderThatHasLostItsDiskDoesNotGoBack` in `internal/dht`, `TestListsGrowOnlyWithTheLogarithmOfTheNetworksSize` in `membership`, and `TestAtMostOneContactInTwelveIsUnusable` in `routing`.
