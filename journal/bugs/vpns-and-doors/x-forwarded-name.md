# A service node publishes the IPNS name of a Kubo behind a forwarder

**Found by** a model that fixed the gateways, from the code. Another showed it on real processes.

**How it showed.** A Kubo that has never provided publishes a name through a forwarder. A node that runs as another user publishes it if the forwarder's user listens on any unbound port, and withholds it otherwise. The record ties the name to the home, although Kubo may be in a VPN.

**Cause.** A call for a name gives no ports, and [a service cannot tell which of a user's sockets are the caller's](x-service-takes-others-sockets.md). `believable` then accepts any unbound one.

**Fix.** A new name is traced to a peer only by its ID, or by the attached Kubo's list of keys. Any other is withheld. The same goes for a name from a container. A name that is published already is judged as before, since its tie to the node is no news. See also [the common cause](x-guesses-were-remembered.md).

**Cost.** Beside a service, a Kubo that was set up by hand must be attached, or have each new name from `ipfs key gen` confirmed.

**Test.** `TestAServicePublishesNoNameForAKuboBehindAForwarder` in `egress`.
