# V5: strangers could exhaust the API, forge announces and hide a peer, and can still use a forwarder

**Found by** models that read the code and tested the node under strain.

## Connections

1,100 idle connections took all of a node's 1,024 file descriptors, since no listener had a bound. The doors together now take at most 16,384, and on Linux leave a quarter of the descriptors, or 512 if that is less. Other machines get half of the room. The rest get 503 at once.
At first a quarter was always left, which turned away 750 of the 6,000 withdrawals of X3. The test is "too many connections" in `TestClients` of `interop`.

## Forged announces and stops

**How it showed.** A mock tracker redirected real clients to announces of its own making. Through qBittorrent and aria2, that published a hash which the client lacked, and withdrew the client's own torrent. Through Transmission this redirect did neither.

**Cause.** Nothing in a URL shows who wrote it, and the node asked for a handshake only when the tracker was full.

**Fix.** It asks before each new lease, and before each stop. A failed handshake alone proves nothing, since a client may refuse encryption or block loopback. So a start is refused only if the handshake fails twice, and one for another torrent passes in between.
A stop is refused if the client goes on to list its extensions, which a stopped torrent does not. libtorrent rightly stops a running torrent that has lost our tracker, so its stop is also believed if it has the `key` of the start.

The first form asked for every announce, and Transmission then did not get 150 torrents announced in a minute. So an announce waits only 2 s for its turn, unless the client has just contradicted one.

**Cost.** One local handshake for each start and stop, and that wait. By libtorrent's source, a torrent that has all the connections that it may have is refused until it has room. A client that has shaken hands for nothing is still believed, as [the threat model](../../../docs/threat-model.md#the-local-listeners) says.

**Tests.** "forgeries" in `TestBitTorrentAtHome` of `interop`, and `TestAnAnnounceOfATorrentThatTheClientLacksIsNotPublished` and `TestAStopOfATorrentThatTheClientServesEndsNothing` in `tracker`.

## The page of `FindPeer`

It read one page of the records under a peer ID, which other members could fill. It now reads on for up to 10 s, and says that there is no such peer only after the last page. A crowded ID costs a lookup for each 20 records. The test is `TestAHostIsFoundThoughOthersFillTheFirstPageUnderItsID` in `ipfs`.

## A plain forwarder, which stays open

In one history a user's script calls 127.0.0.1 without a token, as the README's does. In the other, the user's `ssh -R` passes on the same bytes from a stranger. Both come from a process of that user which may listen nowhere, and which may have one other connection that it has dialled itself.
These cures were weighed, and none was built:

| Cure | Why not |
|---|---|
| The token for every write | It ends every documented script, each Kubo's setting and each torrent's URL. Sparing the tracker and the router would leave the stranger able to publish. The Debian service's files are closed to the desktop's user, whose commands would fail too |
| Refusing a process that has accepted a connection from another machine | That is true of every BitTorrent client, of Kubo, and of the `ssh -L` that the guides recommend. It is false of `ssh -R`, and the service may look into no process |
| Refusing programs by name, such as `socat` | The service cannot see names, and a list is never whole |
| Looking for an outside connection that has received as many bytes as were sent to the node | The stranger chooses that number |

A forwarder is no default, and one that adds a header is refused. `TestAPlainForwarderGivesNobodyTheAPI` in `door` is expected to fail.
