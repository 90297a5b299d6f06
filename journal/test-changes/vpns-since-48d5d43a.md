# Tests of VPNs and forged announces, since 48d5d43a

The rule changed on purpose: a machine with a tunnel publishes nothing without a step. So a test that expected that now confirms first, or runs on a machine without a tunnel.
No check for a leak was dropped. The tests of `egress` were regrouped into `sockets_test.go`, `tunnels_test.go`, `confirm_test.go` and `upgrade_test.go`.

## The seeded tests

Seeds and numbers of steps are the same.

| Change | Why it is as strict |
|---|---|
| In both, a rule by marks counts as every program hiding | The home must now not be shown after one, where it could be before. In return a withdrawal is allowed then, which the rule demands |
| In the households, a call that is bound to a tunnel may withdraw a namesake that was not confirmed by its peer ID | The rule demands it. The check for leaks is unchanged |
| The step that took away a gateway beside a PPP line brings up a mesh tunnel | Gateways no longer matter. The new step must withdraw nothing |

The fake machine now has no route by a link that it lacks. Before, a look in the middle of a redial saw a way by a missing `ppp0`, which no kernel gives. Seed 19 then had a withdrawal in 1 of 120 runs
under the race detector, and in none of 120 since. That cause is read from the code, and so few runs do not prove it.

The households all have a tunnel, so they now check withdrawals only of confirmed programs. `TestAProgramInNoVPNFollowsTheNodeWithoutAWithdrawal` has the plain machine.

## `egress`

| Test | It demanded | Now |
|---|---|---|
| `TestAProgramIsPublishedOnlyOnEvidence`, `TestKubosLastCall…`, `TestANameIsJudged…`, `TestAFailedReading…`, `TestAMappedKubo…`, `TestAServicePublishesNoName…`, `TestLeasesWhoseEvidence…`, `TestAWishTakes…`, `TestAProgramInNoVPN…` | Publishing beside an idle `tun0` | The same without `tun0`, with a second link for the bound program. A refusal there is no longer helped by the machine's mark |
| `TestAProgramThatWasInAVPN…`, `TestAPPPLinkMayBe…`, `TestAPPPVPNOverAPPPLine…`, `TestACallWhileTheVPNIsDown…`, `TestAVPNThatIsDown…`, `TestAProgramThatWasBoundToAVPN…`, `TestAServiceTakesNoOther…`, `TestRecordsWithAnAddress…`, `TestLeasesFromBeforeTheUpgrade…`, `TestAVPNThatLeavesIPv6…` | Publishing in or beside a VPN with no step | They confirm first, and refuse the same |
| `TestTheUsersWordHolds…` | A container's permit right after a restart | It comes once peers have shown the address |
| `TestNothingIsPermittedAtAnAddress…` | No permit at a stale address | The same with `--interface`, the only case that needs no address from the user |
| `TestALeaseWithAnAddressThatMayBeTheHomes…` | No home address in a VPN | Merged into `TestRecordsWithAnAddress…`, where even a confirmation does not free it |
| `TestADoubtThatIsNotShown…` | A rule by marks withdraws only after a move | It withdraws at once. `TestALastCallThatShowsNothing…` keeps the delay where it remains |
| `TestAProgramThatAMarkMayKeepOut…` | A confirmation under `wg-quick`, which does not follow the node out | `TestAnyNeverCoversLeavingATunnel`, and "WireGuard's rules" in `TestNoLeaks` |
| `TestANameFromInsideAVPN…`, `TestAListenerAtTheVPNsPort…`, `TestAnOpenClientKeepsItsRecords…`, `TestAConfirmationDoesNotOutlastAReturn…`, `TestAConfirmedNameIsNotSignedAgain…` | Whose a sighting is | Removed with the sightings. `TestAConfirmationEndsOnceItsProgramIsBoundToATunnel` and the households have the leaks. A name that was confirmed by itself stays published when another peer of its user hides |
| `TestALinkThatComesLater…`, `TestALineThatIsDialled…`, `TestAVPNThatHasLostItsCarrier…`, `TestLinksWithPPPoE…`, `TestAVPNStaysOne…`, `TestPPPLinksAreOrdered…`, `TestAConfirmationInAPPPVPNOutlasts…`, `TestAMachineWithAPublicAddress…` | Which PPP link is a line, and when a tunnel that nobody answered through is forgotten | Removed. Every PPP link is a tunnel, and none is forgotten |
| `TestAnyAddressInAPPPVPN…`, `TestAClientThatAnnouncedBeforeItHadALink…` | Expected to fail | They pass |
| `TestAPPPLineBesideAnotherGateway…`, `TestADialThatReachesNobody…` | Expected to fail: no step on PPP | Removed, since they contradict the first of the row above. `TestANodeThatIsBoundToTheLine…` has a PPP line follow its address |

## `interop`

| Test | Change |
|---|---|
| Stories of `TestNoLeaks` and `TestClients` with a tunnel, and "500 torrents in a VPN" | They confirm first. `vpnHome.confirm` also demands that the program was withheld, and that the command names only the expected address |
| Those with a proxy or a forwarder, and "Kubo on two links" | The idle tunnel is gone, so the machine's mark cannot be what withholds |
| "the node is left out by mark", "a client is left out by mark" | The code is `tunnel` in place of `routed` |

## `tracker` and `door`

| Test | Change |
|---|---|
| Both tests of forged announces | They pass, and look again a minute later |
| `TestAFullTorrentThatWasNeverAttached…` | Its client refused every handshake, just as for a forgery. It now lets in one address in 100, as libtorrent does, and a forgery beside it must be refused |
| `TestAnAnnounceOfATorrentThatTheClientLacks…` | A client that shakes no hands was believed, which is the forged announce itself. It is refused |
| `TestAClientThatLetsHandshakesTimeOut…` | For the same reason only its attached torrents are published. Later announces must now not wait at all |
| `TestSlowHandshakesHoldUpNoBurst…` | Its client calls from loopback, with the same limits. One on another machine is slower now, and has a test of its own |
| `TestReleaseEndsOneClientsLeases` | Both of its clients shake hands |
| `TestAPlainForwarderGivesNobodyTheAPI` | It was expected to fail, and is now a limit. `TestAForwarderThatAddsAHeader…` has the part that can be kept |

## Scripts

At 4460e890, `journal/bugs/scripts/confirm-first` has copies of five scripts, each with one added step that confirms the program at one address:
`ppp-vpn-drop-publishes-home`, `own-offer-leaks-home-after-drop`, `confirm-after-vpn-is-for-ever`, `withheld-kubo-ends-other-names`, and `name-publish-while-fetching-ends-names` with `--vpn`.

## The independent check

Each entry was compared with the diff by somebody who had not made it.

- **`egress`, the seeded tests and `interop` are as strict about leaks.** Every refusal that the machine's mark could now explain still demands the program's own code, or runs without a tunnel. What they allow anew is a withdrawal or a step, which the rule demands.
- **"A client is left out by mark" is weaker,** since a user can now confirm such a client at the VPN's address. That follows from deleting the probes of marks.
- **`TestAClientThatLetsHandshakesTimeOut…` had lost the bound on its first announce.** It has one again, of the 8 s within which any announce is answered.
- **`TestSlowHandshakesHoldUpNoBurst…` is weaker for a client on another machine,** from 3 s to 4 minutes. To refuse every forgery demands that.
- **Not listed:** three tests of upgrades now close the `Rule` before they replace its file, and `BenchmarkALook` calls the new code. No demand has changed. No test of these packages has gone unlisted.
- **The five scripts** differ from their originals only by the import and one confirmation, at the address where each already demanded the record. They are as strict.
- **The limit on a plain forwarder stands.** Its two histories give the node the same bytes from the same kind of process.
- **The limit on Kubo's early 200 does not.** It names a trade-off and no two histories, since the node knows that nothing is saved. It is back in the list of bugs.

`TestForgeriesThatNoHandshakeContradicts` is expected to fail, for the forgeries that the changed tests no longer showed.
