# N5: a founder that was cut off passed its health check

**Found by** the testers of the clients and of the operator's tools, on real processes.

**How it showed.** A founder of ten members lost its link, and `/healthz` went on answering 200.

**Cause.** The diagnosis excused every node without bootstrap peers as one that waits for its first members.

**Fix.** It is excused only while it knows of no other member, lapsed or not (`Status.KnowsOthers`). That is the same test by which its lookups may settle on its own word. `lanternway_healthy` in `/metrics` follows `/healthz`.

**Test.** A row of the diagnosis's table test, and `TestAMemberWhoseLinkIsDownSettlesNothing` for the signal.

**Cost.** A founder whose members and clients are all switched off is unhealthy too, as any other member is.
