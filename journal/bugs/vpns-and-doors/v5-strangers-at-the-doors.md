# V5: the API took any number of connections, and strangers can still use a forwarder or forge announces

**Found by** models that read the code and tested the node under strain.

**How it showed.** 1,100 idle connections took all of a node's 1,024 file descriptors.

**Cause.** No listener had a bound.

**Fix.** The doors together take at most 16,384 connections, and on Linux leave a quarter of the descriptors, or 512 if that is less. Other machines get half of the room. The rest get 503 at once. At first a quarter was always left, which turned away 750 of the 6,000 withdrawals of X3.
The other two parts are not fixed. A plain forwarder sends the same bytes from the same kind of socket as a local program, so only a secret could tell them apart, and the documented use of the API by Kubo and by scripts has none.
A forged announce comes from the user's real client, which a stranger's torrent has given a URL. Torrents carry the tracker's plain URL, so that can have no secret either. Asking the client by a handshake before each lease might do, and has not been tried.

**Cost.** None below the limit.

**Test.** "too many connections" in `TestClients` of `interop`.
`TestAHostIsFoundThoughOthersFillTheFirstPageUnderItsID` in `ipfs` is expected to fail, and shows another open part: `FindPeer` reads one page of the records under a peer ID, which other members can fill.
