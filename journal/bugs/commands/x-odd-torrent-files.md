# Odd .torrent files crashed `provide`, or were misread

**Found by** a tester of the clients.

**How it showed.** 30 MB of nested lists overflowed the stack. A torrent that Transmission calls private was published, and one with unsorted keys was refused.

**Cause.** The library's decoder recurses, and is stricter than the clients. Only the flag inside `info` was read.

**Fix.** A flat scanner takes keys in any order, and both flags count.

**Test.** `TestOddFiles`.

**Cost.** Fifty lines of our own in place of a library call.
