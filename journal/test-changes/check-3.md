# A second reader's check of the changes since 368544a6

A reader who wrote none of them read the altered and removed lines of the tests, scenarios, checkers, mutants and attackers between 368544a6 and 1d7fbafb, and then the new rules of the core.
The reader was a model. The times are from tests on virtual time, each with one seed, laid over the tree by `go test -overlay`. No scenario of 368544a6 and nothing in `lab/soak` was altered.

## Made stricter by this check

| Test | What was wrong | Now |
|---|---|---|
| `TestLiarsWhoAlwaysHaveMoreHoldAMemberBackOnlyForAWhile`, which is new | **It did not reach the limits that it is about.** Its liars held a member back for 9 s, exactly as at 368544a6 | They hold on for 10 and for 3 minutes, and the test fails if they do not. Both limits hold |
| `TestAKeeperHoldsANearlyFullHeapWithinItsLimitUntilItIsFull` | Of 100 MiB, it had to bear 75 and not 85, and could let 105 through and not 95 | It bears 85 again, and may let 100 through. The keeper now uses 99% by design |

## Less strict

All but the last two rows are of tests that are new since 368544a6, and were loosened after their first commit.

| Test | How | Listed by its author |
|---|---|---|
| `TestNoLeaks`, a client that is left out by its mark (6fc68793) | The node had no privileges, and is now root. Kubo is no longer among the marked programs. The case that was dropped is the Debian service's, and is an open bug | No |
| `TestABurstOfGarbageBetweenTwoChecksIsCollected` (1d7fbafb) | With 32 threads on two busy cores it failed 3 times in 10. It now runs on one processor, with the same bound. So it no longer says that the limit holds for many threads on a busy machine, where it does not | Yes |
| `TestAHomeThatAnOutageHasThinnedIsSettledWithinASecond` (1d7fbafb) | It went with its rule, which gave wrong answers. Its scene must now hear the slow survivor | Yes |
| `two-zones`, now `zones` (957b64f2) | It has 5,000 peers and not 11,000, and a build whose zones are a fifth of the size. It wants 95,000 lookups and not 100,000, at a rate that is lower by more. The other bounds stayed. So no scenario for one machine has real nodes in two zones of full size | No |
| The tracker's `turns_test.go` (2349b0c2) | It lost one test and two checks with the wish's `Late` flag | No |
| The store's tests of compaction | A log that is half dead need no longer shrink. That is the design, and a new test bounds the log at three times what is live | Yes |
| docs/promises.md, on catching up | It now says that a peer stops waiting after 10 minutes, 3 minutes or 20 seconds. The code had limits before, but the promise had none. bugs.md still lists a case of the 20 seconds | No |

`density` had its `setup` changed from 12 to 18 hours, so that records are renewed, which is stricter. `make scenarios` leaves it out.
`pointers-100` got more watches after it had judged too few changes. That is more load, with the same bounds and seed.

## As strict as before, or stricter

| Change | Why it is sound |
|---|---|
| `TestEightReplayersAreNotBelievedOnAFullPageWhenAllHonestHoldersFallSilent` | An expected failure has become an ordinary test, with the same seeds and bound |
| `TestPlacedIDsMakeUnderOneAnswerIn100000Stale` | The old plans cannot be sent to caches, so the new exception does not reach them |
| The checker | A run that is cut short gets a report, and never passes. The rules for pointers only add violations |
| The attacker `lure`, the packed heartbeats, and the mutant `no-patience` | `lure` has one more trick, and the others are the same acts. They were read and not run |
| The lease table's test scene | It now permits the leases of earlier releases, as the node does. Two new tests have their suspension |
| The tests of the cache, the timer, the roster, the wire and `TestAnOwnerNoticesASecondCollapse` | They follow new types and names, with the same bounds |
| The test of offering again after a collapse (d4f7e05e) | Its three successors still want updates within 5 s, and all new keys in the end |
| The test of a hollow home's slow survivor | One case was made harder, and one was added |
| The audit, and its rule `lost` (d30c8458) | Whatever excuses a miss excuses all that began before it, so the same misses are kept. The rest only moved to `lab/audit` |
| The helpers in `interop`, `libp2prouter` and `replication`, and all other altered files | Helpers were split, and cases were added |

## The two commits of the router

- adb70054 brings back the 307. It is sent only to Kubo, at most 8 times, and only if records were published meanwhile. That count is the whole router's, and includes a repeated call's records that were done already. So a call that is stuck can take 9 minutes to get its 503. It never gets a false 200.
- c0bdd680 has a round renew leases that are under half an hour old, which only publishes more. **No test of its package fails without it.**

## The new rules of the core

| Rule | History | 368544a6 | 61de8330 |
|---|---|---|---|
| Thinned homes | A home has 24 members. Of the closest 36, 8 in it and 7 around it are Sybils, one honest holder takes 2.5 s, and the rest are dead. The Sybils show nothing | Found | Found |
| | They show the older version | The newer | **The older,** as the design says |
| | They list and show a withdrawal of their own | Found | **Not found** after 0.8 s, which the design rules out |
| The veto | One of 24 members has the record, and the other honest ones are catching up. Two to four liars list 16 decoys and a newer version that they never show | On the first page | **Only by the cursor,** on a page with 4 places free |
| Slow holders in a crowd | The holders take 600 ms, among 200 placed IDs. The salted homes are empty | Not found | Found |
| | The attacker has stored one decoy there | Only the decoy | **Only the decoy** |
| The elders' quorum | 400 IDs have just come, and the salted homes have an older version. The honest elders are busy, and up to 7 of 24 replay | The older | A time-out |
| | 8 or more replay, or the honest elders are silent | The older | **The older,** after 3 s |
| Shortcuts | The key is quiet. Three listers give a shortcut, and then name silent members, with the lag that suits them | | 372 ms, as without shortcuts |
| | Four do. Where Sybils are a fifth, 59% of lookups have so many | | **552 ms** |
| | The reader's list is gone as the group's lookup begins, and back 20 ms later | | **A panic** |
| Filling | Two of 6 neighbours feed a new member a record a second | It serves after 9 s | After 10 minutes, as the threat model says |
| | One feeds 15 members who have restarted with their disks | The first serves after 20 s | After 58 s |

`vetoed` lacked the floor that `disputed` has, of a fifth of the witnesses. 1d7fbafb adds that, removes the rule for thinned homes, and guards against the panic. That commit was read, and of its changes only the floor was run here.
Since 594afa78, the first of the restarted members serves after 20 s again. The decoy, the elders and the four shortcuts are [open bugs](../../docs/bugs.md).

Reading found no such use of the steady radius, of offering again after a collapse, or of ranking lookups above publishes. The changes to membership, NATs and the ledger, which are mostly of layout, were not reviewed.
