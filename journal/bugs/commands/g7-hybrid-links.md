# G7: a hybrid's magnet link withdrew only half of it

**Found by** a tester of the gateways.

**How it showed.** `withdraw` by the link exited 0, and the version 2 record was renewed for ever. `provide` by the link left that record out.

**Cause.** The command made one key of a link, and two of the same torrent's file.

**Fix.** A link stands for each of its hashes. [A version 2 hash in hex](x-v2-hash-is-another-key.md) had a like fault.

**Test.** The CLI script `claims`.

**Cost.** None. The HTTP and Go APIs still take one key a call.
