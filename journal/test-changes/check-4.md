# A second reader's check of the changes since 6d6bff29

A reader who wrote none of them read the altered and removed lines of the tests, scenarios, checkers, audit rules, mutants and attackers between 6d6bff29 and b24fde5d, and adfb88cf. It then read the core's new rules, and asked how a liar would use each.
The reader was a model. Everything here comes from reading unless it says that it was run. No earlier scenario, no adapted bug script and nothing in `lab/check` or `lab/soak` was altered. Tests that are wholly new were mostly not read.

## Less strict

Each author listed their own change.

| Test | How | Verdict |
|---|---|---|
| Real runs tell a marooned node the network's size (4c525c63) | The `gauntlet`'s plan was run here: this reaches 5 of its 49,012 honest starts. Those include the three nodes that had 66 of the first run's 149 wrong results, and none of the five that had an honest contact | The reason is sound, since no rule in the node can tell such an island from a real network. **But those 66 go away by a change of the test's input, and not by a cure.** A user with `--bootstrap` and no link still gets them. The count is also exact, where a link's is an older estimate |
| `TestAKeyIsFoundBesideANewCrowdIfItsHoldersAreGoneOrLie` (245f7b62, dd15f1c2) | Two of its three cases now want a time-out while the crowd is new, where they wanted an answer in 5 s. One case of its successor went from 27 busy elders of 40 to 19 | Sound. Each old case was the mirror image of an outdated answer. The price is up to 10 minutes of time-outs |
| `TestLiarsWhoAlwaysHaveMoreHoldAMemberBackOnlyForAWhile` (f4cc11c2) | Five emptied members may be held back for 10 minutes, and not 3 | Sound, since the promise to catch up became stricter. Liars can now keep such a home from signing for over three times as long |
| The audit's `behind` (94966fa3) | A node that holds within 1% of the most may lack the hoarder's records | Needed, since full stores cannot all hold the same records. It asks for no proof that this very node declined anything, so the fullest node is always excused |
| The audit's `forgot` (fa543323) | A record may also slip behind a list's cursor by two updates | Sound. The old rule blamed a node for what a paged list cannot show, and one update alone is still not excused |

## As strict as before, or stricter

| Change | Why it is sound |
|---|---|
| adfb88cf | It only added two tests. Its rule had a hole, which is in the next table |
| `TestTheLiarsOfOneThinGroupCannotCallAHotKeyEmpty` | Its successor has the old case and eight more |
| `TestInOtherZonesUpdatesAreOfferedAgainBeforeNewKeys` | It wants all 24 holders to have each record again within the same 5 s, where one request was enough |
| `TestTheOnlyMemberComesBackAfterAnyAbsence` | It allows 20 ms for a datagram that was under way. The old bound was wrong by that much |
| The audit's `founding`, and its polling of roles | The stores now really fill, and a node's holdings are listed sooner |
| The mutant `third-of-the-paths` | Its quorum is 5 and not 4. A milder weakening is harder to catch, and its author says that it still is caught |
| `make full-store` | It has one more shape, with the same bound |
| The helpers in `membership` and `lookup`, the gateways' fake nodes, and the tests of `pace`, `wayIn` and names | They follow new types, with the same assertions |
| docs/promises.md, on catching up | The exception after 20 seconds for a whole home is gone. The one for readers after 3 minutes, or with three liars, is now stated |

## The new rules of the core

| Rule | How a liar uses it | Since then |
|---|---|---|
| `restsOnLaggards` (f4cc11c2) | **Liars who were most of a home's replicas could hide a key for ever,** by calling a silent accomplice indispensable. That was run on virtual time: with 11 liars beside 9 honest holders who all showed the record, the lookup timed out. By a Poisson model, chance gives them that majority in 0.4% of homes where they are a fifth of the members, and in 2.8% at 27% | Mended in bf92e603, where all 18 cases found the record. Three liars can now turn the rule off, and nine homes in ten have three. No attacker in the lab sets the bit |
| Lagging (f4cc11c2) | Listing versions that do not exist kept members from serving. On [real processes](../independent-check-protocol-3.md) restarted members took up to 175 s, and two had not served after 236 s, where f2a0b05f took at most 40 | Mended in bdb08283. A liar that gives real records with old dates can still hold a member for 10 minutes |
| `doubtsEmptyGroup` (adfb88cf) | One decoy made a thin group of caches not empty, so no second group was asked | Replaced in e5cdf0e5 by a rule that does not go by what is shown. Liars who say that they lack the page now cost time, which is an open bug |
| `attendance` (245f7b62) | 13 IDs that were placed ten minutes before a crowd spoke for 24 busy elders | Mended in dd15f1c2. Ten still speak for silent ones, which is an open bug |
| Recounts after a collapse (d0be1caf) | Liars who are two fifths of a home keep an owner from offering again. The design said that Sybils cannot be so many. They are in 1.3% of homes at a fifth of the members, and in 25% at a third | The design now says so. The rule is unchanged, and is weaker there than offering everything was |
| `beingCopied` (bea232d6) | Storing 20 records in every 3 minutes ends each walk of a crowded key with an error | It is in limits.md. All records come first |
| Guides (b3e3d591) | A bootstrap peer that speaks of a huge network and then falls silent costs each of a newcomer's lookups 3 s, until it is heard out | That is by design, and costs only time |
| `ownListAnswers` (9a7bc7d6) | It takes a home for a fair sample, which it is not where IDs were placed. They must be about half of those asked, so it gains them little over `mostAnswered` | |

Reading found no such use of the rules for late listers, for overlapping publishes, or for a newcomer's choice among sizes.
The packing of stubs, the roll call in `replication`, the tracker's changes and the work on speed were not reviewed.

## Cases that were added to limits.md

| Case | Do the two histories look alike? |
|---|---|
| A newcomer with no count and no honest contact | Yes. It is still a breach of the first promise, and only a link avoids it |
| A holder that fills a home for over 10 minutes, or stops | Yes. The 3 minutes and the three liars are choices between time-outs and outdated answers, and the row gives both |
| Elders who are silent or busy beside a new crowd | Yes, and the node takes the side that costs only time |
| A newcomer half of whose bootstrap peers are silent, or whose list is short of its link | Yes, likewise |
| Lookups time out once about half of the members are gone, where it was three in five | Yes. The limit has become wider, as the price of fewer outdated answers in overload |
| A salted home that is still being written | Yes, and the caller gets an error |
| A program that a firewall mark keeps out of a VPN | They look alike, but there is a safe side, which is to withhold the program until it is confirmed. The row had left bugs.md, and is back |
