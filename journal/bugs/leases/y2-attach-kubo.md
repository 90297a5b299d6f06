# Y2: after `attach kubo` a download never resumed, and attaching and undoing lost the user's settings

**Found by** models that tested the gateways and tried inputs that Kubo's users have reported.

**How it showed.** A Kubo that had the first block of a file hung on the rest. One with the profile `announce-off` published nothing. `--undo` left `Routing.Type` and `Provide.Strategy` changed, and erased a relay that the user had added.

**Cause.** `attach` chose the strategy `roots`, but Kubo resumes by looking for the next block. It overwrote whole sections, looked at no other setting, and remembered none. `--undo` wrote back the relays that the node had last seen, of whichever Kubo was attached last.

**Fix.** The node remembers the last 32 keys for which the attached Kubo found providers. When Kubo finds none for a block, the node looks those up again and has Kubo connect to their providers, whom Bitswap then asks.
`attach` changes single settings, among them those with which Kubo 0.43.1 provides nothing, serves nothing or does not start. It first writes their earlier values to a file in Kubo's folder, and `--undo` restores each that the user has not changed since. `--undo` names its Kubo and that one's present relays.

**What failed.** The first fix chose the strategy `pinned`, which announces every block. With 8,000 blocks, as of a 2 GB file, a real node at its default upload cap saved 19 records a second, and a file that was added next was found only after 266 s. A Kubo with 60 GB would have filled the node.

**Cost.** A lookup of Kubo's that finds nothing causes up to 32 more, and dials to 3 members for each, at most once in 10 s. A Kubo that is not attached gets no such help.

**Tests.** "Kubo resumes" and "Kubo's settings come back" in `TestClients` of `interop`, and `TestAKuboThatFindsNoBlockIsConnectedToTheFilesPresentProviders` and `TestKubosRelaysFollowTheOffersAndTheUsersStay` in `ipfs`.
