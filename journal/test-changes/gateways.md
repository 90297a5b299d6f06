# Tests changed with IPNS, the page's actions and large libraries at the gateways

The first two are from f080814, those about the limits from 259b6f2 and the commit after it, and the last three from e35d746.

| Test | Change | Why |
|---|---|---|
| `TestStatuses` in `ipfs` | The two rows that expected 501 for `/ipns/` became six, for 200, 406, 422, 501 and 504 | IPNS is served |
| `TestAbsentAndUnsupported` in `interop/kubo` | An unknown name must give `routing.ErrNotFound` and not 501 | Likewise |
| The tests of a full door in `lease`, `tracker` and `ipfs` | They set the table's limit to 1,000, which was a constant. `Crowd` and `Through` became `ByKey` | The limits are now 50,000 and 250,000. The steps and checks are the same |
| `TestCarryingALeaseOutranksNothing` | It checks that the program was last heard 119 minutes ago, in place of `Overdue` | That method is gone |
| `strangerFillsTheTracker` in `interop` | 49,000 leases are written into the data folder first. The 1,000 forged announces then fill the tracker, as before | The limit is higher |
| `TestKuboIsSentBackToWaitWhileItsRoundMakesProgress` | Replaced by `TestKubosRoundIsNotCutShortHoweverSlowlyItIsSaved`, which wants 200 at once and then every record published. Its case of 503 for a round that cannot be saved is gone for Kubo, and stays for other programs in `TestAProvideEndsWithinAMinute` | Kubo's round is answered once it is on disk, so the redirects are gone |
| `TestAnOutcomeSaysWhyALeaseIsNotPublished` | It no longer looks at `Table.Published` | That counter served only the redirects |
| `TestBadDay` in `web` | Its staged node also answers `/v1/blocked` and `/v1/programs` | The page asks for them |
