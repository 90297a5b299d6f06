# An announce that waited for its handshake overrode a later one

**Found by** a model that read the tracker for weak structure.

**How it showed.** A delayed "downloading" replaced a later "completed". A magnet link whose first announce was still being checked took its lease after the client had said that it has metadata, and so a torrent that may be private stayed published.

**Cause.** Only stops were ordered, and only by undoing the lease afterwards. Checks also ended or renewed leases by copies that they had read before a wait.

**Fix.** [The table orders all changes](../../reviews.md) by the places of their calls. It remembers the last 16,384 stops at least.

**Tests.** `TestAnAnnounceThatWaitsForItsCheckDoesNotOverrideALaterOne`.
