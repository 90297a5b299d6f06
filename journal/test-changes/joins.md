# Newcomers

[One honest contact](../one-honest-contact.md) has the reasons. All three changes are in b3e3d591.

| Test | Change | Why |
|---|---|---|
| `TestANewcomerWhoseListIsShortOfItsLinkAlsoAsksItsBootstrapPeers` | Each bootstrap peer now also gives the size 1,000, as its reply to a join does. The assertions are the same | A guide is heard out by its own word and not by the link's count, which may be old |
| `TestTheOnlyMemberComesBackAfterAnyAbsence` | The client must have heard nobody for the absence less one way of 20 ms | The test was wrong. A datagram that had left the founder before it was killed arrived 18.7 ms after. Any change to the random draws can bring that about |
| The helpers `join` in `membership` and `scene` in `lookup` | They can be given a locator, and guides | For the new tests. The others run as before |
