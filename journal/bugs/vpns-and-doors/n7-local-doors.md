# N7: what pages, redirects and proxies could do at the local doors

**Found by** reading. A tester of the clients showed that the guide's advice for proxies did not work. This page has the doors' part of N7, which is **partly open**.

**How it showed.** Any page could have the node look a key up, and learn its identity and address by watching for the lookup. A forged announce had the node knock at any local port. A visitor who sent `Host: localhost` through a reverse proxy had the whole API.

**Cause.** Reading was thought harmless, the announced port was believed, and "local" went by two things that a proxy's visitor controls or inherits.

**Fix.** Another site's page gets 403 for everything but the status page's files and `/healthz`, unless it has the token and only reads. On Linux the node knocks only at a port of the announcing process, or of its user if it may not look into the process.
A request with `Forwarded`, `Via`, `X-Forwarded-*` or `X-Real-IP` is never local.

**Tests.** `TestToken` in `api`, "pages cannot publish" in `interop`, and `TestTheNodeKnocksOnlyAtTheCallersOwnPort` in `door`.

**Cost.** An IPFS program that runs in a web page needs the token, although the routing standard has a router answer any origin.

**Still open.** A forwarder that only copies bytes, or a proxy that adds no header, makes strangers local. Its connection is that of any local program. Asking local programs for the token too would end that, but every torrent has the plain
URL written into it. Refusing a Host with another port would stop only `ssh -L`, since a stranger writes the Host. `TestAStrangerBehindAPlainForwarderNeedsTheToken` in `door` shows it, and is expected to fail.
Outside Linux the node still knocks at whatever port is announced.

**Since then,** the container asks for the token, as [the rule of evidence](../../evidence.md#the-containers-door) describes. A forwarder of the user's own is a stated limit.
