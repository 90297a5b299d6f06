# One long name cost a list its other names

**Found by** a tester of the clients.

**How it showed.** A magnet link with a name of 5,000 letters left up to 149 others nameless.

**Cause.** The node refuses the whole request, and the client stopped there.

**Fix.** The client cuts a name to 4,096 bytes.

**Test.** `TestALongNameCostsNoOtherItsName`.

**Cost.** None.
