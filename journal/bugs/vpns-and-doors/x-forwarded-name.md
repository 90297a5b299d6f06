# A service node publishes the IPNS name of a Kubo behind a forwarder

**Found by** a model that fixed the gateways, from the code. Another showed it on real processes.

**How it showed.** A Kubo that has never provided publishes a name through a forwarder. A node that runs as another user publishes it if the forwarder's user listens on any unbound port, and withholds it otherwise. The record ties the name to the home, although Kubo may be in a VPN.

**Cause.** A call for a name gives no ports, and [a service cannot tell which of a user's sockets are the caller's](x-service-takes-others-sockets.md). `believable` then accepts any unbound one.

**Fix.** None has been tried, and the bug is open as `forwarded-name`. Accepting none would withhold the names of plain Kubos.

**Test.** `TestAServicePublishesNoNameForAKuboBehindAForwarder` in `egress` is expected to fail.
