# Tests of a node's health that have changed since 48d5d43a

| Test | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| `TestAnInvitationNamesOnlyPeersThatAreUp` | That `/healthz` gives 200 and a valid document, seconds after 5 of 10 members have stopped | The same before they stop | The line checks the document against `openapi.json`, and still does. With half of the members just gone, lookups of keys without records do not settle, so 200 was the fault that has been mended. `TestACheckFailsOnceMostMembersAreGone` and `TestThePageListsTheMembersAndSaysWhenLookupsFail` demand the failure |
