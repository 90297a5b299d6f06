# A light client that heard nobody was told to ask its node

**Found by** a model that tested light clients.

**How it showed.** The hint of `find --network` spoke of the node's bootstrap peers and of `lanternway status`, though there is no node.

**Cause.** Nodes and light clients share their hints, and this one was written for nodes.

**Fix.** The hint names the link first, and is true for both.

**Test.** `TestScripts/light`, whose new check the old hint does not match.
