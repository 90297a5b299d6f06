# One start without the identity dropped all offers for once

**Found by** a model that tested the operator's tools, from the code.

**How it showed.** After the identity was put back, its saved offer for once was not listed, and did not follow it to a new address (simulated).

**Cause.** A new identity took over only the offers that were still to be made or renewed, and wrote the other rows back empty.

**Fix.** It takes over an offer for once too, with its end. So the first identity gets that back in the same way.

**Cost.** The new identity also publishes such an offer until that end, as it does renewed ones. An offer for once in a row of an earlier release is still dropped, since it may be a program's.

**Tests.** `TestAnOfferForOnceOutlastsAStartUnderAnotherIdentity` failed before.
