# IP4: what Kubo added or named while its node restarted was not published

**Found by** a model that tested programs, with `programs/added-while-node-restarts-is-lost`.

**How it showed.** `ipfs add` and `ipfs name publish` succeeded while the node was off for a few seconds. Two minutes after it was back, the file was not found and the name had its old value.

**Cause.** Kubo does not repeat a call that has failed, and the node asked the attached Kubo for a round only if one of its leases had run out.

**Fix.** The node asks at every start. That costs one round of Kubo's for each start.

**What is left.** The name, as name-missed-at-restart. Kubo repeats it within 4 hours. I tried to read the record from a running Kubo 0.43.1 whose put had failed.
`name get`, `name get --offline`, `routing get --offline` and `name resolve --offline` all found nothing, and `name publish` needs the value.

**Tests.** `TestAStartAsksTheAttachedKuboForWhatItHasAddedMeanwhile`. `TestANameThatKuboPublishedWhileItsNodeWasOffIsAskedFor` is expected to fail.
