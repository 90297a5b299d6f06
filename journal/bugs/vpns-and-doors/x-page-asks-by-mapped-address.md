# Any site could have the node look a key up by writing `[::ffff:127.0.0.1]`

**Found by** a tester of the gateways, with Firefox.

**How it showed.** A page that sent no referrer went to that address, and the node made the lookup. Whoever watches that key's home learns the visitor's identity and address.

**Cause.** Browsers say which page is asking only to hosts that they know to be local, and Firefox does not know that form. The node did.

**Fix.** A mapped address as the Host is not local. To refuse all who call themselves Mozilla and name no page would also refuse PowerShell.

**Test.** `TestToken` in `api` failed before.

**Cost.** None.
