# The smaller rule for VPNs leaked in four ways, and lost records in three

**Found by** a model that read [the change](x-guesses-were-remembered.md) and tried to break it on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A confirmed IPNS name was still updated from home after its Kubo was bound to a VPN | It counted as a peer of its own, and so as another program | Any namesake's sighting may be its own | `TestAConfirmedNameIsNotSignedAgainOnceAKuboOfItsUserHides` |
| Confirming an open client freed a hidden namesake that was stopped | The word was tied to a port only while that one ran | It is while that one has leases | `TestTheWordForAnOpenClientIsNotForANamesakeThatHasStoppedInItsVPN` |
| A name under `libp2p.direct` from outside the VPN spelled the home's address inside it | The gate was told only of IPs | It is told of such names | `TestARoundWhileTheVPNIsDownIsFitForItAndAnyOtherIsKnownNotToBe` |
| A VPN on `ppp1` passed for the line once `ppp0` was dialled again | Only an older link could be a carrier | So can one with a lower name | `TestAVPNStaysOneWhenItsLineIsDialledAgain` |
| A round while the VPN was down left all of Kubo's files withdrawn | No VPN was expected back | One is, for a peer that has been in it | `TestAVPNThatIsDownIsExpectedBack` |
| On a machine with a public address, each reconnection ended a confirmation for a PPP VPN | Until peers answered, the stay was put down to the wrong link | It goes by the route | `TestAConfirmationInAPPPVPNOutlastsItsReconnectionsFromAPublicAddress` |
| Five hosts that had closed hid a lasting one | They kept their places in front | They go last | `TestTheNewestHostComesFirstAndOneThatHasLeftMakesRoom` |

[Three more finds](x-ppp-line-or-vpn.md) stay open.

**Cost.** A name that the node cannot trace must be confirmed again after any Kubo of that user has been in a VPN.
