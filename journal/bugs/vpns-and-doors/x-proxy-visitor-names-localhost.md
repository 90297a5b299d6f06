# A reverse proxy's visitors had the API without the token

**Found by** a tester of the clients.

**How it showed.** Through a proxy that was set up as the guide said, a visitor who sent `Host: localhost` withdrew a record.

**Cause.** Local meant a loopback source and a loopback Host, and the visitor chooses the Host.

**Fix.** A request that a proxy has marked is never local, and the guide says that the proxy must mark it. One that does not is [still open](n7-local-doors.md).

**Test.** `TestToken`.

**Cost.** A program that reaches the node through a local HTTP proxy needs the token.
