# The first form of the three outcomes withdrew, refused or published in new ways

**Found by** a model that read the change and tried to break it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A program was published at home under a new peer ID, or at a port that it had had before | Either made it another program | They must be seen to run side by side | `TestANewPeerIDOrAnEarlierPortDoesNotMakeAnotherProgram` |
| A service withdrew a name after Kubo's port changed, and published that of a second Kubo in a VPN | It guessed Kubo's port | It asks the attached Kubo, and withholds beside an unexplained port in a tunnel | `TestAServiceTakesNoOtherProgramsSocketForKubos` |
| A service withdrew a Kubo with a mapped port when the home moved | Its only evidence was the old address | Its user's unbound sockets count | `TestAMappedKuboFollowsAServiceNode` |
| One `ipfs add` while the VPN was down ended all of Kubo's records | That lease kept the home's IPv6 address | A node that has had a VPN keeps none | `TestAVPNThatIsDownIsExpectedBack` |
| Kubo lost the stable IPv6 address at which its port was open | All of the machine's were replaced | Only temporary ones are, outside a VPN | `TestTheMachinesOtherAddressesArePublishedOnlyOutsideAVPNAndIfTheyAreNeeded` |
| A phone that was plugged in for 5 s withdrew a DSL user's records | The line passed for a VPN meanwhile | A link stays what it was first taken for | `TestALinkThatComesLaterMakesNoLineAVPN` |
| A trip ended a confirmation | Elsewhere, the confirmed route looked like a new VPN | A doubt that is confirmed anywhere is not new | `TestAConfirmationOutlastsATrip` |
| A program's ninth run was refused | Runs that had ended kept their places | One whose sockets are gone makes room | `TestAProgramHasGoneOnlyIfItsSocketsAreSeenToHave` |
| `--undo` turned custom routing into `dht` | A setting that did not change was not recorded | That one always is | "Kubo's settings come back" in `TestClients` |

**Cost.** A plain program must be confirmed if a namesake has been in a VPN, and is not running there at its first call.
