# IP4: what Kubo added or named while its node restarted was not published

**Found by** a model that tested programs, with `programs/added-while-node-restarts-is-lost`.

**How it showed.** `ipfs add` and `ipfs name publish` succeeded while the node was off for a few seconds. Two minutes after it was back, the file was not found and the name had its old value.

**Cause.** Kubo does not repeat a call that has failed, and the node asked the attached Kubo for a round only if one of its leases had run out.

**Fix.** The node asks at every start. That costs one round of Kubo's for each start.

**The name.** Kubo repeated it only within 4 hours, and a running Kubo 0.43.1 does not give a record whose put has failed: `name get`, `routing get --offline` and `name resolve --offline` find nothing, and `diag datastore` needs the daemon off.
So `attach` sets `Ipns.RepublishPeriod` to a minute, which is the least that Kubo takes, unless the user has set it. The node answers the attached Kubo's repeat at once, and publishes it only if it has news or adds a twelfth to the name's life.

**Its cost.** One call on loopback for each name and minute. Kubo's repeat gives a name 48 hours, so a short `--lifetime` is now overridden within a minute, and not within 4 hours.
Kubo reads a name's value before it takes its lock to repeat it, so a publish in that instant is undone. That [has been seen](x-kubo-undoes-an-update.md), and the instant now comes 240 times as often.

**Not chosen.** A DHT router beside the node's would keep each record where `routing get --offline` finds it, but would also offer it to any DHT server among Kubo's peers.

**Tests.** `TestAStartAsksTheAttachedKuboForWhatItHasAddedMeanwhile`, `TestKubosRepeatOfANameIsPublishedOnlyIfItHasNews`, and the story of Kubo's settings in `interop/attach_kubo_linux_test.go`.
