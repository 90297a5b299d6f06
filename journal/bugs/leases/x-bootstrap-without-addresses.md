# `Bootstrap` failed for a libp2p host without addresses

**Found by** a model that tested the gateways, from the code.

**How it showed.** A host with `NoListenAddrs` got "the host has no address at which others could reach it".

**Cause.** The check that refuses a host on loopback also caught one that only dials, or that names no address until it has a relay.

**Fix.** `Bootstrap` returns at once for a host without addresses. The router announces it when it gets one, as before. A host that waits for a relay was not run.

**Test.** `TestAHostThatListensNowhereBootstrapsAndDials` in `libp2prouter`.
