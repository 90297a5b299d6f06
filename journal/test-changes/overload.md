# Tests changed in the work on overload

| Test | Change | What replaces it |
|---|---|---|
| `TestADeadAddressIsGivenUpThoughFewMembersHaveItsIPVersion` | It was the expected failure N4, and is now an ordinary test with the same history. | Itself, in `addresses_change_test.go`, beside `TestTheLastWorkingAddressInAnIPVersionIsKept`, which is unchanged |
| `TestClients/boxo` | It has a network of its own, and no longer shares that of the other stories. Its calls and assertions are the same. | Itself. [The reason](../bugs/overload/boxo-shared-a-dying-network.md) |
| The audit's note "settled answers that lacked a live record" | Answers that have a cursor for more are counted under a note of their own. No rule or rate has changed. | Both notes |
| `TestALibraryDoesNotLapseAfterARestartWhileItsOwnerLooksUp` | It was an expected failure of P5, and is now an ordinary test with the same history. | Itself |
