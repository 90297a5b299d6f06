# G1: a web page published and withdrew through the tracker's port

**Found by** a tester of the gateways, with Firefox.

**How it showed.** A page at `http://evil.example:7500` rebound its name to the visitor's own IPv6 address. It published a torrent of its choice, read the reply, and withdrew a record that the user had provided.

**Cause.** Each listener had its own checks, and the tracker's port never looked at Host. Its only guard was that browsers name themselves, and Firefox lets a page set the User-Agent of a request to its own origin.

**Fix.** `door.Guard` makes the checks of source, Host and origin for both listeners. On the tracker's port the Host must be localhost, `0.0.0.0` or the address that the connection went to.

**Tests.** `TestAPageThatHasReboundItsNameCannotAnnounce` in `tracker`, and `TestToken` in `api`.

**Cost.** A client can no longer reach port 7500 by a DNS name of its own machine.
