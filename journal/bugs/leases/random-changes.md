# Five bugs that random changes have shown

**Found by** a model that wrote `clients/random_changes` and ran it on real clients with 200 to 1,000 torrents, and by the model of libtorrent in the tracker's tests. [The reviews](../../reviews.md) were in place by then.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a pause of the node, Transmission's new torrents were not published for a minute, and some for up to 15 | One stop's check had timed out, after which no handshake was tried. A rationed seed was then told to stay away | A stop's time-out spares only other stops. Every client's unproven start is tried again | `TestAStopWhoseCheckTimesOutCostsNoOtherTorrent`, `TestEveryClientsStartIsTriedAgainAfterATimeOut` |
| Transmission's stops took effect a minute late, or ended a torrent that had been added again | After one contradiction, stops were checked one in two seconds, and believed when their time ran out | They are checked side by side, from different addresses | `TestABurstOfTransmissionsStopsIsCheckedSideBySide` |
| A torrent that Transmission had paused and resumed never announced again | When a stop fails, `on_announce_error` queues it again, and `tier_announce_event_push` drops all that was queued, with the start. A paused node failed stops at once on waking | The disk gets its time after a pause. A torrent that `attach` has named, and that still serves after its stop, is renewed for as long as it does | `TestATorrentWhoseStartTransmissionHasDroppedIsPublishedForJustAsLongAsItRuns` |
| A torrent that was started as the node stopped was not published for minutes | The announce got a success with a warning | It gets a failure, so the client soon asks again | `TestAnAnnounceThatAStoppingNodeDropsIsAnsweredWithAFailure` |
| A torrent that qBittorrent had paused and resumed during its start or its stop was not published for five minutes | It had no lease at that moment, and libtorrent made no other announce | A refused start is tried once more, and a stop without a lease is checked like any other | `TestATorrentThatIsPausedAndResumedDuringItsStartIsPublished`, `TestAMinuteAfterRandomPausesAndResumesJustWhatRunsIsPublished` |

**Cost.** A refused start takes its handshakes twice.

**What is left.** An announce that is answered while the node is "still at work" on it is lost if the node is killed before that ends. libtorrent then comes back after five minutes. That was seen for 2 of 1,000 torrents on starved cores.
The second look after a stop, and the retry of a start, are kept only in memory. That is the likely cause of one torrent in 1,000 that was paused and resumed twice, five seconds before a restart, and was not found.

If Transmission's stop fails while the node is off, and the torrent is resumed before the repeat, it never announces again. If it has no lease by then, or no name, it is not found until it is paused and resumed. That hit 1 of 1,000.
To publish on the word of a stop, and renew without announces, would let one forged request publish a private torrent for good. `TestATorrentThatTransmissionResumesBehindAFailedStopIsPublished` is expected to fail.
