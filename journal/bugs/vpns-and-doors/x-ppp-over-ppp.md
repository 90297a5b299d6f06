# A PPP VPN over a PPP line publishes the home when it drops

**Found by** a model that tested the gateways, from the code.

**How it showed.** A fake machine dials its line as `ppp0`, has a VPN on `ppp1`, and has a third link with a gateway. When the VPN drops, its program is published at the home's address. Without that gateway it is withheld. No real PPP was tried.

**Cause.** The third link could be carrying either PPP link, so both are `onCarriedLink`. The node remembers only the kind of cover that a program has been under, and takes the line for one as good as the VPN.

**Fix.** A sighting on a carried link has the address to which that led, and the program passes only there or in a sure tunnel. The link's name would be weak evidence, since PPP links take the first free number. See also [the common cause](x-guesses-were-remembered.md).

**Cost.** A VPN by PPP or IPsec that comes back at another address needs one confirmation.

**Test.** `TestAPPPVPNOverAPPPLineDoesNotFallBack` in `egress`.
