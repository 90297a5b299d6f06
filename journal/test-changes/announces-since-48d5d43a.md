# Tests changed for forged announces, `attach` and the vault

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| `TestForgeriesThatNoHandshakeContradicts` | It was expected to fail, for a script and for a named torrent of a client that has never shaken hands | `TestAnnouncesThatNoHandshakeCanTellFromForgeriesAreBelieved` has those two as limits. `TestANameDoesNotStandInForAHandshakeThatTheClientCouldHaveGiven` and `TestANamedTorrentAmidABurstWaitsForItsHandshake` demand the refusals that are new | **It is not, for those two cases.** They have become limits, since the node gets the same bytes from the user's own announce |
| `TestAClientThatLetsHandshakesTimeOutHoldsUpOnlyOneAnnounce` | After a time-out, no announce waits, and only a named torrent or one with a lease is published | The same, but the named one is not published | That was one of the forgeries. `TestATorrentWhoseHandshakeTimedOutIsPublishedWithoutAnotherAnnounce` has the real torrent |
| The test of `witnessFor` in `cmd/lanternway` | Another program's announce is no proof, and the client's own is, even under another port | The same three cases with the port at which the announcer listens, and a fourth for another copy | It has one more refusal |
| "rtorrent comes first" | The file arrives within a minute of the seeder | The same story, and a second whose router drops TCP | The limit is unchanged |
| `TestTheVaultStaysShortThoughItHasABadSector` | It was expected to fail. Once the sector could be read, a segment was freed and the record served | It demands that the later segments are freed, and the same afterwards, also after a restart, at which an ended copy must not come back | It demands more. The fake disk now heeds the segments that a freeing spares |
