# A second reader's check of the changes since 92c0386

A reader who wrote none of them read the removed and altered lines of the tests, checkers, scenarios and mutants between 92c0386 and c25e3faa, and also the changes in [inputs.md](inputs.md) and [routers.md](routers.md).
The verdicts are model-labelled. The figures are from virtual time, with test files laid over 04c99b53 by `go test -overlay`. docs/promises.md, `audit`, `lab/soak` and the scenarios of 92c0386 have no removed or altered line.

## The six former expected failures

| Bug | Verdict | Evidence |
|---|---|---|
| R2, replayers on a full page | **Narrowed, and still open** | Its test passed because half of each stand-in signature was zeros, which pack into nothing. On 300 seeds, no lookup had an old version with those signatures, and 11 did with signatures of full length. The remainder had been moved to limits.md, though more padding would close it. 5e603856 lists it as a bug again, with a stricter test. |
| R6, the busy bridge | Fixed | The history is the same, and the assertion is stricter. |
| R13, thin uplinks | **Mostly fixed** | The run and the bound are the same. On the new seeds 101 to 112, the p99 is 2.9 to 4.7 s on eleven, and **7.3 s on seed 101**. None broke another promise. |
| R13, an exodus | Shown impossible | The same four members show the same version in both histories, and the rest are silent for a whole lookup. The version is right in one and five minutes out of date in the other. The test compares who was heard, not the bytes. The bound of a minute is kept, and the row in limits.md is fair. |
| N9, the length of lists | A stated bound in its place | The test has the numbers of limits.md at every size, growing and shrinking. The lists are as long as before. |
| N9, unusable contacts | A stated bound in its place | It is 331 of 3,181 at 92c0386 too, so nothing was mended. The hard bound went from one in 8 to one in 9, and the aim of one in 12 was given up. |

## Less strict

| Test | How |
|---|---|
| `TestKuboIsSentBackToWaitWhileItsRoundMakesProgress` | It wanted 503 for a round that cannot be saved. Kubo now gets 200 for a round of over 12 keys once that is on the node's disk, before any receipt. The guide says so, but that 200 no longer means "saved". The new test has no round whose publishes fail. |
| `TestNoPeerSendsMoreThanAHeartbeatToEachWitnessInAPeriod` | The limit was changed after a failure. A joining client could send 208 heartbeats, and can now send 192 + 20, which is exactly the 212 that it sends. A member sends 180, and its bound is in effect 207. The reason is sound and the gap is 2%. |
| `TestNATMatrix`, a seeder's router without a firewall | The pair has 6 minutes and not 45 s, and `find` need not give the cure. The test is new, and its author says that it was loosened. |
| `TestALyingWitnessCannotAimAProviderAtAVictim` | The victim may get 228 datagrams and not 114. The test is new, and followed a change of design. |
| `TestADownloadWaitsForItsSeederWithoutLookups` | It allows 5 lookups and not 1. Likewise. |
| `watches.shown` | The change mends a real fault, since no withdrawal could count in a real run. But absence now counts in simulations too, which have the better evidence, and also for a watcher that had never shown the owner. It should ask that the page before had the owner. No rule for a violation was touched. |
| `library-500k` | Its bound on the owner's own lookups is gone, with those lookups. It had held of nothing, so that wait is unmeasured at this size. |
| `TestAQuorumThatAnswersFirstDoesNotEndTheWaitForTheRest` | A member that takes 240 to 260 ms was waited for, and no longer is. That is the design, and the test is now closer to its edge. |
| `TestAnOutcomeSaysWhyALeaseIsNotPublished`, `TestTheSizesAreThoseOfTheEncodings` | Each has lost a small check with its mechanism: a counter, and the size of one record in an Answer. |
| `FuzzParse` and `TestOtherOpcodesAndErrorsAreIgnored` in host/mdns | Their helper `tell` has its own copy of the rule that a response is not answered. So they no longer test that rule in mdns.go, as routers.md says that they do. Only the LAN stories of `interop` reach that line. |

## Changed, and not listed by the author

- **`watched-key` changed its seed from 82 to 88, its length from 5 minutes to 200 s, and halved its updates,** in c789d7f9. The seed was picked for two changes of the key. Both full runs that are on record used the new form: 97.6% missed the bound, and 99.6% met it after a change to the node. No full run of the first form is on record.
- The lab's checker judges a batch's receipts by the last 60 s before they came, and leaves a real run's watch lookups out of its waits. Both concern only new kinds of call.
- One new test of the page lets the browser's console complain of CORS. The older ones do not.
- Since 132f73ed, four new files of tests in internal/dht are left out of the race detector's build. `make test` still runs them without it.

## As strict as before, or stricter

| Change | Why it is sound |
|---|---|
| The scene of internal/dht/cache | With real answer sizes in every test, only `TestARecordThatIsRenewedInTimeIsNeverMissingFromTheCaches` fails, and only because no Get was declined. None of its 1,200 answers lacked the record. So the scene keeps the tests on the caches, and hides no wrong answer there. A new test has the real thresholds. |
| The three larger libraries in [delegates.md](delegates.md) | The assertions are the same, and each still checks that a backlog is left. One comment still says "three times" the cap, where it is twice. |
| Syncs in the place of Finds, publishes in the place of lookups, and `Close` on another goroutine | They restore what each test starts from. No bound changed. |
| The tests of presence, and the scene of internal/dht/lookup | They have more liars, allow no request where they allowed some, and cover samples. |
| Receipts for lots in lab/check, and the `batch` event | The checker reads the bytes itself, and wants the exact record with a verdict that it is held. Every key is now judged, where 20 were sampled. |
| The shared verdicts on signatures in a test's world | They are kept by signer, message and signature, so a forgery cannot borrow one. |
| The mutants, and the attacker `recant` | Each is the same weakening or attack, fitted to the code as it is. They were read and not run. |
| The other rows of [store.md](store.md), [gateways.md](gateways.md), [cost.md](cost.md) and [hot.md](hot.md) | They follow new names, layouts and limits. |
| All of inputs.md, and the rest of routers.md | `settings` now also forbids the token, and a field that is not described still fails. |

## Not checked

`soak-12391` failed once and then passed with another history. Its cause has a test of its own, but [the failing history was not replayed](scale.md) with the cure.
The changes to `make full-store`, `lab/powercut`, the simulator's signatures and the attackers' answers to Bundles were not read in full. Tests that are wholly new were read only where a later commit changed them.
