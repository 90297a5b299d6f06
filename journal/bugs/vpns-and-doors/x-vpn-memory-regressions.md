# The memory of a VPN had four more gaps, and cost an open Kubo its records in three ways

**Found by** a model that read [the last changes](x-three-outcomes-regressions.md) and tried to break them on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Kubo published only a name in its VPN, and was published at home after the drop | That call has no peer ID, so it did not count against Kubo's earlier calls | A call without an ID may be any namesake's | `TestANameFromInsideAVPNIsRememberedAgainstItsKubo` |
| After a confirmation at a hotel, a later VPN at home was not remembered | A route that was confirmed at any address was never new | It spares only a confirmation for the same addresses | `TestAConfirmationForAnotherAddressHidesNoLaterVPN` |
| A client was published at home once another program had taken its port in the VPN | Any listener there passed for the first of two clients | That counts only for a program with a peer ID | `TestAListenerAtTheVPNsPortDoesNotShowThatAClientIsAnother` |
| A confirmation outlasted the client's return to the same VPN and port | Its earlier leases still showed it there, so nothing seemed to change | The node notes who has left when the user confirms | `TestAConfirmationDoesNotOutlastAReturnToTheSameVPN` |
| Kubo lost its stable IPv6 address once a BitTorrent client had been bound to a VPN | Any program's VPN counted as the node's | Only one that has covered the node does | `TestOneProgramsVPNIsNotExpectedToCoverTheNode` |
| An `ipfs add` just after a VPN came up left Kubo's earlier files withdrawn | The node judged by Kubo's last call whether to ask for a round | It also asks when it first finds itself in a VPN | `TestKuboIsAskedOnceToProvideAgainInAVPNThoughItHasCalledSince` |
| An upgrade withdrew an open Kubo beside one in a VPN | The migration did not record which programs had never been in one | It does | `TestAnUpgradeKeepsAnOpenKuboBesideOneInAVPN` |

**Cost.** An open BitTorrent client must be confirmed if it first calls after a namesake has been in a VPN, even while that one runs. So must a Kubo that has published only names. An attached Kubo makes one more round when its node first enters a VPN.
