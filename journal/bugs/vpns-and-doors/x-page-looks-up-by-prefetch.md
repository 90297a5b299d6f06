# Any site could have the node look a key up by having a link loaded ahead

**Found by** a tester of the gateways, with Chromium.

**How it showed.** A page named the API's address in its speculation rules, and the node made the lookup. Whoever watches that key's home learns the visitor's identity and address.

**Cause.** Chromium sends such a request with `Sec-Fetch-Site: none`, as it does one that the user has typed.

**Fix.** One that also has `Sec-Purpose` counts as another site's.

**Test.** `TestALinkThatAPageHasLoadedAheadIsNotTheUsersOwn` in `door` failed before.

**Cost.** None. The browser asks again if the user does go there.
