# G2: a stranger's link withdrew records, or filled the tracker

**Found by** a tester of the gateways, with aria2, Transmission and qBittorrent.

**How it showed.** A magnet link with `tr=http://127.0.0.1:7400/announce?info_hash=X&port=1&event=stopped#`, or such a web seed, withdrew the user's offer for X for good. A torrent with 1,100 such URLs took all of the tracker's room.

**Cause.** The tracker took an announce for the user's word. A stop withdrew whatever stood under the key, and room went to whoever came first.

**Fix.** A stop ends only the lease of its own port ([G3](../leases/g3-claims.md)), and a request with a Range header is refused. The tracker and the router have separate room and workers, and the tracker's addresses come last in a record.

Nothing in a URL shows who wrote it. A limit for each port fails against a stranger who varies the port, or names the client's own. A secret in `tracker id` goes to the stranger after a redirect. But a client shakes hands
only for a torrent that it has. So a full tracker checks its leases with the encrypted handshake, in the background, and a newcomer that passes takes the place of one that failed. A newcomer that cannot pass gets a place only from a port that has failed for over half of the room.

**Tests.** `TestAStrangersAnnouncesGiveWayToRealOnes` in `tracker`, `TestTheTrackerCannotCrowdOutOtherClaims` in `lease`, and "a stranger fills the tracker" in `interop`, with all three real clients.

**Cost.** One local handshake for each lease once the tracker is full, and up to 4 s for an announce that needs a place. A client that allows no encryption counts as unproven.

**What is left.** A forged announce still publishes its hash for 40 minutes, and real ones wait behind up to 1,000 of those, which is some minutes at the default upload cap.
