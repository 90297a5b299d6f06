# With the API on a LAN address, the node's own machine was refused

**Found by** a tester of the clients.

**How it showed.** `status` wanted a token, and `attach` installed a tracker that answered every announce with 401.

**Cause.** Only loopback was local, and `attach` never tried its URL.

**Fix.** A listener on one address admits the machine's own programs there, apart from browsers. One on every address does not, since a container's runtime may pass strangers on from the container's own. `attach` tries its URL first, and stops with advice.

**Test.** "the API on the LAN" in `interop`.

**Cost.** None.
