# Y2: after `attach kubo` a download never resumed, and attaching and undoing lost the user's settings

**Found by** models that tested the gateways and tried inputs that Kubo's users have reported.

**How it showed.** A Kubo that had the first block of a file hung on the rest. One with the profile `announce-off` published nothing. `--undo` left `Routing.Type` and `Provide.Strategy` changed, and erased a relay that the user had added.

**Cause.** `attach` chose the strategy `roots`, but Kubo resumes by looking for the next block. It overwrote whole sections, looked at no other setting, and remembered none. `--undo` wrote back the relays that the node had last seen, of whichever Kubo was attached last.

**Fix.** The strategy is `pinned`, with `Import.FastProvideDAG` so that blocks need not wait for the daily round. The user's own strategy stays, and a repository with more blocks than a node publishes gets `roots`.
`attach` changes single settings, among them those with which Kubo 0.43.1 provides nothing, serves nothing or does not start. It first writes their earlier values to a file in Kubo's folder, and `--undo` restores each that the user has not changed since. `--undo` names its Kubo and that one's present relays.

**Cost.** About 4,000 records for each gigabyte, in place of one for each file. A Kubo that grows past 60 GB reaches the node's limit, and the status then tells its user to choose `roots`.

**Tests.** "Kubo resumes" and "Kubo's settings come back" in `TestClients` of `interop`, and `TestKubosRelaysFollowTheOffersAndTheUsersStay` in `ipfs`.
