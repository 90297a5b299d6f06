# A member with an open port calls itself closed (open)

**Found by** a model that tested homes and routers on real nodes: `reaching/one-blocked-client-ends-membership`, `reaching/router-restart-ends-membership` and `reaching/open-port-behind-changing-router`.

**How it shows.** The eighth member steps down or never serves, so nothing is saved.

**Causes.** A member that no stranger has yet reached steps down when one stranger fails. And only the port at which peers see a node is ever tried.

**Not fixed.** Asking for two hosts would cure the first, but the one blocked client looks exactly like the one stranger whom a router that filters by host keeps out. That node would then sign, which is worse.
A second socket could tell the kinds of router apart. For the second cause, an Introduce can already name any port, so no new message is needed. The address vote would have to leave such a port alone, also across a restart. Neither has been tried.

**Tests.** `TestOneBlockedClientDoesNotShutAMemberThatNoStrangerHasTried` and `TestAForwardedPortIsNoticedThoughTheNodeIsSeenAtAnother` are expected to fail.
