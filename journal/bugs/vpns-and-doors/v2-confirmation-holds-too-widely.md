# V2: a confirmation held at other addresses and for other reasons, and `--undo` did nothing

**Found by** a model that tested the gateways.

**How it showed.** A client that was confirmed in a cafe was published at home, and stayed so after `--undo`. One that was confirmed as `marked` was still published after it had been bound to a VPN.

**Cause.** Confirming `left-vpn` erased the memory of the VPN and stored nothing. A verdict had only the first doubt, so a confirmation of that hid all others.

**Fix.** A verdict has every doubt that applies, and each needs a confirmation that covers the node's addresses. A VPN is never forgotten. The confirmation for having left it is stored as any other, and ends when the program is next seen in one. A program that has been in a VPN is published on the user's word only once peers have shown the node's address.

**Cost.** A user who has left a VPN for good and whose address changes must confirm with `any`. `confirm` may wait up to 5 s for peers.

**Tests.** `TestAConfirmationAnswersNoLaterDoubt`, `TestAUserWhoHasLeftAVPNForGoodSaysSoOnce` and `TestTheEarlierFileKeepsWhoHasHiddenAndWhatWasConfirmed` in `egress`.
