# A second reader's check

A second reader, who wrote none of the changes, compared the tests on these pages with their forms at 29c9538. The verdicts are model-labelled, and all figures are simulated.
Each case that is called impossible was asked three questions. Do its two histories give the node the same evidence? Could an honest peer cheaply send what tells them apart? Is the chosen outcome the safer one?

## Merely unfixed

These were made expected failures again in 710fca0. The two of K1 were then fixed in fa038ff, and their tests pass as the second reader wrote them.

| Bug and test | Why it is not a limit | What would fix it |
|---|---|---|
| K1, `TestOneLiarDoesNotUseUpTheTimeThatABusyHolderIsWaitedFor` | One liar poses as a holder for 24 minutes. An honest holder that is busy then has 24 of 24 lookups end as "not found", against 0 of 16 without the liar. After a like history, 29c9538 denied 0 of 138 records. The assertion that guarded this went with the accounts. | No one source should be able to use up the whole ration. |
| K1, `TestNewcomersDenyNothingBesideALossyHolderThatHasGivenThemNothingYet` | The history passed at 29c9538. Its rewritten form passes only because each newcomer is first given one copy. Without that, one lost request after the first minute gives "not found" in 340 ms. | The reader should ask a source again if most of the home names it. |
| R2, `TestEightReplayersAreNotBelievedOnAFullPageWhenAllHonestHoldersFallSilent` | Of 20 owners, 7 come out old. The honest holders look like bluffers only because a first answer has no room for their records. | The first Get could be padded in full, for about 4.8 kB a lookup by calculation. |
| R6, `TestWhatIsSavedInTheLesserIPVersionIsNotDeniedIfItsBridgeIsBusyForAMoment` | A bridge that is busy for 100 ms is never asked again, and the lookup settles after 80 ms. A silent bridge already gets 600 ms, so a second try would give Sybils nothing. | The reader should ask again within that wait. |

## Alike, but the outcome is not the safer one

In each of these a time-out or "unknown" would be safer for the one reader, and would break another promise. They are choices, and the list of limits must name the wrong answer.

| Case | Verdict |
|---|---|
| The only holder of an update refuses every read (K1) | The reader gets the old version even after 60 s. A time-out would let one liar hide every key. The mock used to let a Get without a page through, which would have told the histories apart. It now refuses all, as its comment says. A real holder with a full cap still corrects readers. |
| The only holder is silent or busy, and has given the newcomers nothing (K1) | It looks like a liar's mere word. After their first minute the key is "not found", where 29c9538 timed out for ten. The page on hand-over lists this as a cure, but it is the other choice for the same pair of histories. |
| A holder has left, or is only paused, among settled members (K1) | The key is "not found" meanwhile. Readers got that at 29c9538 too, since only the one newcomer was unsure. |
| A returning peer finds only Sybils (R7), a reader is blocked from the last honest survivor (R12), or a new client hears only the last four (R8) | The histories are the same, since no honest datagram gets through. The liars are believed, because one surviving signer must be enough. |
| An owner is blocked from the last signer, which missed its update (P12) | The same holds. The test plays both histories, and the cure after the healing. |
| Up to four members of a silent home say "busy" (K9), or a bridge stays busy and under two fifths are beyond it (R6) | The answer can be old or missing. Otherwise the usual share of Sybils could hide a key, or make every absent key time out. |
| An owner is beyond a partition, or has no honest witness (N1, N7) | It is called offline. The tests show that its record is still returned, and that it is soon online again. |
| Five holders contradict 19 who were catching up (K10) | The five are believed. Nothing signed gives the order, so only the odds can decide. |
| A stranger comes through the user's own forwarder (N7) | The stranger is let in, since the README's curl must be. |
| A VPN in the router drops, or a program has a proxy inside it | The home is published. The argument holds, but neither case has a test. Nor has a backup that is restored after the longest lifetime. |

## Alike, and the outcome is the safer one

| Case | Verdict |
|---|---|
| Newcomers among the dead (K9), the last member (R6), and two links that promise more members than answer (R7) | These hold. The lookup times out. |
| Five or more members of a silent home say "busy" (K9) | This holds. The passing test that was removed had the same history with the riskier outcome. |
| A founder has moved without its store (K5) | This holds for 10 minutes, of which the test covers 8. By the design, a saved key is then "not found". |
| Owners stop with most of their witnesses (N1) | This holds. They are unknown, and never online. |
| A floor has lost its marks (R10), or a reader its disk (N9) | These hold. A lookup whose only record is under the floor times out. |
| A record expires while the reply is written (R15) | This holds for the node, and the client checks again. |
| The power fails during a call for once (P1) | This holds. The caller was told nothing, and the acknowledged call of the other history must stand. |
| A home is divided 13 to 11 or 14 to 10, or six holders were out of reach (K10, N9) | These hold, and the tests are at least as strict as before. |
| A crowd refuses to sign, or is too large to ask (P11) | These hold, since "saved" is never false. A silent crowd of 1,200 looks alike only for the call's 10 s. Later tries could ask all of it, and stop at 1,024. |

## Tests that were tightened

Each of these passes in the stricter form.

| Test | Change |
|---|---|
| `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` | It let half of the lookups time out, and now lets none. |
| `TestEightReplayersAreNotBelievedWhenAllHonestHoldersFallSilent` | The silence is for good with 5 and 10 owners too. |
| `TestAReaderGoesOnAskingAHolderThatIsBusyForTwoSeconds` | It reads after 60 seconds again. The offers of five updates are lost, so that there is something left to read. |
| `TestAMemberWhoReturnsIsGivenTheLatestVersionAtOnce` | With one publish it no longer tested an update. There is an earlier version again. |
| `TestTheLaterOfTwoOverlappingCallsStandsThoughTheDiskFillsOnceItIsSigned` | It is new, and has the timing that `TestNoCallIsAcknowledgedWhileTheDiskHasTheOfferThatItReplaced` had. |
| `TestARecordIsFoundOnceItsHolderHasRestarted` | It is new, and has the restart that was dropped from `TestANewcomerWaitsAgainForAHolderThatWasOnlyAway`. |
| `expectNoDenial` | It reads 32 records in each round, and not 8. `expectFound` stays at 8, since with 32 at once a lookup timed out at a holder with the least cap. |

## Tests that are still weaker

- A clock that is set back may prolong a lease by one lifetime, which a test used to forbid.
- A list that is given again after a power cut is signed anew. The test of the archive no longer gives it again, so nothing bounds that work.
- The 57 tests of `gateway/lease` that are gone were compared by name, and six of them line by line. No successor was found for a stop in a full table after a restart, or for a bad call that must leave a lease alone.
- The tests in `interop` were read in part and not run. Those of inputs, routers and mDNS were not checked.
