# Tests changed for the public gateway

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| The mutant `jumping-cursor` | It removed the rule that an owner who has been shown stays on a later page | The same edit, on the condition as it is now written | It removes the same term. Its scenario and symptom are unchanged |
| `TestARealGatewayContradictsOneThatReplaysAWithdrawnRecord` | A replayed offer is not returned. Its mock called itself a gateway of another network than its records' | The same, with a mock that names the real network | Clients now refuse another network's gateway, so the mock would otherwise not be heard at all |
| `TestMembersAreGivenOutOnceEachAndOnlyForTheirTime` | Members end after one time for all | The same minute, given for each | Only the form of the input has changed |
| The verdicts in `js/test/vectors.test.js` | The last request of a lookup is for the vector's key | The first is | A hybrid torrent now makes a second request, which `TestAHybridTorrentsProvidersAreFoundUnderBothHashes` checks |
