# Tests that changed with delegates

Three tests need a backlog that outlasts them, and failed because the library was now done too soon. Only their numbers of keys changed.

| Test | Keys before | Now | Why so many |
|---|---|---|---|
| `TestARecordThatExpiresInTheQueueIsNotCalledSaved` | 150 | 3,800 | The least cap carried 72 keys a minute, and now carries 1,850. Both libraries are just over twice that |
| `TestAnArchiveStarvesNothing` | 1,000 | 4,000 | Half must still wait after two minutes |
| `TestALibraryThatHasTimeKeepsToHalfOfTheCapAfterARestart` | 600 | 3,000 | Some must still wait after a minute |

The nodes of a test's world now share their verdicts on signatures, which are still real Ed25519. Checking the same record on 24 holders took half of such a test's time.

The lab's checker accepts a signature over a lot as a receipt, if the lot has exactly that record with a verdict that it is held. `TestVerifierAgreesWithTheNode` has both sides of that.

`TestFounding` waited for the title "Too few peers". The status now says how many ports are missing, and the test waits for that, with the exact number.

R2's test had become an ordinary one, and passed only because half of each stand-in signature was zeros. It now has signatures of full length and 300 seeds, and is expected to fail again. It also fails outright if over 1 owner in 100 comes old or not at all. One of the 300 lookups returns no records.

The router's 307 had gone with the waiting for whole rounds, although calls of up to 12 keys still wait. It is back for those, and so is its test with the case of 503, for 12 keys in place of 100.
