# BT4: a torrent that is paused during its first announce stays published

**Found by** a model that tested real clients, with `programs/pause-during-first-announce`. It is open.

**How it shows.** "Resume all" and then "Pause all" in qBittorrent, with 200 seeds. At 48d5d43a up to 197 stayed published. On protocol 4 the script passed twice, which was first taken for a cure, and on a third run 5 stayed.

**Cause** (read). libtorrent sends a stop only if its start has been answered. A start that arrives after the pause now fails its handshake, but one that is paused between the handshake and the answer keeps its lease.

**Not tried.** The tracker could ask once more some seconds after it has answered a start, as it does [after a restart](bt4-removed-during-a-restart.md). That check needs the client's outright word, which it gives only while it runs
another torrent, and here all are paused. Going by a mere refusal [has withdrawn a running seed](x-restart-withdraws-busiest-seed.md).

**Tests.** `TestATorrentThatLibtorrentPausesBeforeItsStartIsAnsweredIsWithdrawn` is expected to fail.
