# Q7: one liar had readers send datagrams to loopback and the LAN

**Found by** a model that tested with lying peers, on real processes.

**How it showed.** A holder named one of its own IDs as a source, at `127.0.0.1`. Every reader of its keys sent a request there.

**Cause.** The addresses in a lister's answer were checked against the network's rules, and those of sources were not.

**Fix.** A source at an address that the rules do not allow is dropped, so it is neither asked nor waited for. That costs nothing.

**Test.** `TestASourceAtAPrivateAddressIsNotAsked` in `lookup`.
