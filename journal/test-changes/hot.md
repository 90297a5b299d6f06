# First answers, hot keys, presence and watches

| Test | Change | Why |
|---|---|---|
| `TestEightReplayersAreNotBelievedOnAFullPageWhenAllHonestHoldersFallSilent` | Was expected to fail. It has the same history, and now asserts that all 20 owners come up to date | [R2](../first-answers.md) |
| `spinOut`, in internal/dht/query | The liar pads its answers with two other owners' records, and not with two copies of one | Copies now pack into a few bytes, so the answer no longer looked full |
| `TestHoldersWithDifferentStripesSendAWholePageBetweenThem` | Its 20 stripes are 13 apart | A stripe is now in 256ths of the page |
| `TestTheSizesAreThoseOfTheEncodings` | `RecordSize` is compared with a Store | An Answer packs its records |
| The stand-in signatures of lab/sim | They have no bytes that are always zero | Records would have packed better than real ones, which flattered every figure |
| The scene of internal/dht/presence | An owner that is a member now sends heartbeats, as a real one does | Witnesses no longer fetch them |
| `TestAWitnessAsksAMemberOnceHoweverManyAskIt` | Is `TestSeeksCauseNoTrafficToTheirPeer`, with the same flood, and allows no request at all | The same |
| `TestOneHonestListerIsEnough` | The liars also answer with samples. There are 13 of them, not 7 | A check has 14 listers |
| `TestIDsThatArePlacedBesideAnOwnerCannotMakeItLookGone` | Its 8 IDs are named by another constant | `Witnesses` is now 16 |
| `TestNoPeerSendsMoreThanAHeartbeatToEachWitnessInAPeriod` | It allowed 13 × 16 heartbeats in five minutes. It now allows 12 × 16, beside the first to each member | With 16 witnesses the bound had no slack, and a joining client sent 212, since it has other witnesses until its list is whole |
| The scene of internal/dht/cache | Its holders take the key for one with long answers | Its crowds of 70 to 100 a second would otherwise no longer reach the caches that they test |
| `TestAKeyStaysHotForAListerThatFewPeersAsk` | The lister must count 150 a second, not 60 | That is a lister's new threshold |
| The checker's new figure `watches.shown` | After its first real run, it also takes an owner's absence from a page as showing its withdrawal | A real run does not report dead versions, so no withdrawal could count |
