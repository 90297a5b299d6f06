# A node that had just started turned lookups away as busy

**Found by** `make audit`, whose sleepers make 10 lookups and 3 publishes a second as soon as they wake.

**How it showed.** The rate `woken` was 96.7% in `caches` and 70% in `rush`. In another run of `rush` it was 83.6%, and most failures were 503s within the first four seconds.

**Causes.**

- The window begins with room for one lookup, and grows by echoes to members who have been polled. After a restart the first poll could be 6 s away, so the window stood still.
- How long a call would queue was judged by how the queue had moved behind that first window. One sleeper refused calls while those that it took ended in under a second.

**Fix.** A window that is busy and has nobody to echo asks for polls. While it is doubling, has never been cut and the upload cap is not reached, the wait is taken to be that of the oldest call.

**Test.** `TestANodeThatHasJustStartedTurnsAwayNoLookupThatItHasTimeFor` in `internal/dht`. Of its 500 lookups 221 failed, 51 with the first fix, and none with both.

**Cost.** In its first seconds a node that is really overloaded takes calls for up to 2 s before it refuses any, and some of those time out instead.

**What is left.** The sleepers who woke after the exodus also had lookups of over 5 s, of some 650 packets each, since they had to find out for themselves who was dead.
