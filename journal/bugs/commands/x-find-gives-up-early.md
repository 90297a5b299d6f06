# X: `find` gave up on a node that was starting, or was still looking

**Found by** a model that tested the commands and the API. The second half was read from the code.

**How it showed.** `find --wait` exited with 3 while the node minted its identity. On a node that was cut off, `find` of a link with four hashes would say that there was no node.

**Cause.** A minting node refuses watches, and the command took that as final. The client allowed 30 s for a request, and the node takes up to 12 s for each hash.

**Fix.** The command asks again until the node has started. The client allows time for each hash.

**Test.** `TestFindWaitsForANodeThatIsStarting` and `TestAClientWaitsForALookupOfEachHashInALink`.

**Cost.** None.
