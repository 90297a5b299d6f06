# A version 2 info hash in hex was another key than its magnet link

**Found by** a tester of the clients.

**How it showed.** `find` found nobody, and `withdraw` said "withdrawn" while the torrent stayed provided.

**Cause.** Clients announce the first 40 of the 64 digits, and 64 digits were always read as a file's hash.

**Fix.** `withdraw` also ends the torrent that the digits may stand for, if the node provides it. `find` tries it when it has found nothing. For `provide` the help says to give the first 40.

**Test.** The CLI script `claims`.

**Cost.** A second lookup when `find` finds nothing for 64 typed digits.
