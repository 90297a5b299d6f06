# S8: a node whose clock was refused passed every health check

**Found by** a model that tested the operator's tools.

**How it showed.** Two of twelve members restarted 20 minutes slow. Every call failed, while `/healthz` gave 200 and the role was `serving`.

**Cause.** Each could join through the other, and the role did not ask whether the network refused the node.

**Fix.** Such a node shows the role `joining`, as one alone with a wrong clock already did. That fails the health checks, and the status names the clock.

**Cost.** None was measured.

**Tests.** `TestMembersWhoShareARefusedClockDoNotSayThatTheyServe`, and the script `running/refused-clock-looks-healthy`.
