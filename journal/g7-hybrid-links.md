# G7: a hybrid's magnet link withdrew only half of it

**Found by** a tester of the gateways. A tester of the clients found the same mistake for a version 2 hash in hex.

**How it showed.** `withdraw` by the link exited 0, and the version 2 record was renewed for ever. By the 64 digits that clients show, `find` found nobody and `withdraw` did nothing.

**Cause.** The command made one key of each argument, while a torrent has up to two, of 40 digits each.

**Fix.** A link stands for each of its hashes. For 64 digits, `withdraw` also ends the torrent that they may be the hash of, if the node provides it, and `find` tries that when it has found nothing.

**Test.** The CLI script `claims`.

**Cost.** A second lookup when `find` finds nothing for 64 typed digits. The HTTP and Go APIs still take one key a call.
