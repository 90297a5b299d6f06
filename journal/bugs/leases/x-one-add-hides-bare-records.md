# One `ipfs add` left the earlier files of a Kubo that started offline without an address

**Found by** a model that tested the gateways, on real processes.

**How it showed.** Kubo made its round without a link, and a file was added as soon as it had one. 100 s later the earlier file still had only the peer ID.

**Cause.** [The earlier fix](x-kubo-starts-without-a-link.md) looked only at Kubo's last call.

**Fix.** The router remembers that a call had no address until it has seen Kubo with one, and then asks for a round.

**Not covered.** That is kept in memory, so it is lost if the node restarts between the new file and its next look, at most 30 s later.

**Test.** `TestAKuboThatHasCalledWithoutALinkIsAskedOnceWhenItHasOne`, "it adds a file first", and the script `one-add-hides-kubos-bare-records.py`.
