# With no fault, a popular key's pages lost providers

**Found by** a tester of the core, on real processes with the default upload cap.

**How it showed.** A key with 20 records of 370 bytes was read 45 times a second among 70 members. One answer in twenty lacked providers and had no cursor. Among 215 members at 90 a second it was half of them, for 10 to 20 s, and caches kept such pages.

**Cause.** Holders over their cap left follow-ups unanswered, and were put out with all that they had listed, as in [R2](../lookups/r2-holders-put-out.md). They were over it because a reader asked each for six records when two fit in an answer, and left the rest to a last round that asks every holder for every record.
The key was slow to become hot, since that went by the number of readers who were served.

**Fix.** R2's, which fills share. A request also asks for only as many records as are likely to fit, and a holder calls a key hot once its answers take 48 kB a second.

**Tests.** `TestWhatMostHoldersListOutlastsTheirSilence` and `TestAPageOfLongRecordsTakesOneRequestForEach` in `internal/dht/query`, and `TestAKeyIsHotOnceItsAnswersTakeMuchOfAHoldersUplink` in `internal/dht/cache`.

**Cost.** Keys with long pages go to the caches at fewer readers. Where there are no caches, lookups beyond what the holders can carry are slow or time out.
