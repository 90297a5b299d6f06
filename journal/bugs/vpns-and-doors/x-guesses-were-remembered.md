# The rule for VPNs stored guesses, and both published and withdrew by them

**Found by** a model that looked for the common cause of three rounds of finds.

**How it showed.** Each fix of a leak withdrew an open program, and each fix of that opened a leak. Six such bugs were left: [ppp-over-ppp](x-ppp-over-ppp.md), [line-beside-link](x-line-beside-link.md), [open-namesake](x-open-namesake.md), [inherited-confirmation](x-inherited-confirmation.md), [forwarded-name](x-forwarded-name.md) and [upnp-in-vpn](x-upnp-in-vpn.md).
A tester added two on real processes. Confirming an open client freed the namesake that was hiding beside it. And a node that had once been in a VPN put a Kubo on the LAN at its own IPv6 address for good.

**Cause.** The verdict had three outcomes, but four questions before it had two: whether this is the same program, whether that link is a VPN, whose socket that is, and whether that address is the home's. A wrong yes leaked and a wrong no withdrew, and the answers were stored.

**Fix.** The node stores what it has seen, and each question may stay open, as [the design](../../../docs/design/egress.md) describes. The list of homes and the note of who had left are gone. So were the first look at each link and the expectation that a VPN comes back, until [narrower forms of both](x-unknown-regressions.md) proved to be needed.

The seeded test now plays households in which it knows the truth and the node does not, and follows each key. At da6697dd, 144 of its 300 seeds fail, with all six bugs among them. On the fix 3,000 seeds pass. All of that is on a fake machine. It found three mistakes in the first form of the fix:
a rule by marks hid a stay on a PPP VPN, a confirmation outlasted a stay on another PPP link, and a renewal by a new run withdrew a lease under a lasting doubt.

**Cost.** Each bug's page has its own. The package has grown.

**Test.** `TestNoHouseholdHasAHiddenKeyShownAtHomeOrAnOpenOneWithdrawn`, `TestTheWordForAnOpenClientIsNotForTheNamesakeThatHidesBesideIt` and `TestACallWhileTheVPNIsDownTakesNoEarlierLeaseWithIt` in `egress`.
