# Samples and the reader's wait

| Test | Commit | Change | Why |
|---|---|---|---|
| The scene of internal/dht/lookup | c6593c9 | Its lookups are a reader's, and its honest listers answer with samples | So that every test of lying listers covers what readers do. Two then failed, and the node was mended |
| `TestAQuorumThatAnswersFirstDoesNotEndTheWaitForTheRest` | c6593c9 | The slowest member takes 239 ms, not 260 | The wait is 240 ms by design, not 300. The member now comes 1 ms before its end, not 40. `TestPlacedIDsMakeUnderOneAnswerIn100000Stale` and the mutant `short-wait` bound the wait itself |
| `TestLookupsDoNotTimeOutAfterAnExodusThatLeavesHolders` | 76bbe96 | Was expected to fail. It is now `TestAnExodusThatLeavesFourHoldersLooksLikeFourReplayersAmongSlowMembers`, which plays the same history and one that looks alike | In the second, four members replay and the rest are slow, so an answer at once would be an old one. Both must time out first, and give the right record within the same minute as before |
| `TestAPeersFirstLookupsOverAThinUplinkEndWithinFiveSeconds` | e0a9038 | Was expected to fail, and now asserts the same bound on the same run | [It is mended](../waiting.md#thin-uplinks) |
| `TestTheFewHoldersOfASwampedHomeWhoAreHeardSendReadersToTheCaches` | 588380f | Its holders ignore a request that is no Get | They panicked when one was drawn as a lister |
| The mutants `no-patience` and `no-rollback-guard` | 5def3d4, ac23a66 | The same weakening, at text that has moved | |
| The mutant `no-expiry-check` | 686d9d8 | It also removes a second check | The reader had gained one, so the mutant weakened nothing and survived |
| The attacker `recant` | 364935d | It answers a follow-up just before 0.65 of a patience, not a whole one | Its answers came after the round had ended, so the mutant `jumping-cursor` survived |

The attacker `stall` is unchanged, so that its figures can be compared with earlier ones. `linger` is the new reply to samples and the shorter wait.
