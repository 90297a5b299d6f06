# A link that was made while no member answered named only its maker

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The only reachable node was off for a moment. A member behind a firewall ran `invite`, and the link had nothing but its own shut port. It never worked.

**Cause.** A node that had joined named only those who had just answered, and without any took itself for a founder.

**Fix.** It then passes on the peers that it was given.

**Test.** `TestALinkThatIsMadeWhileNobodyAnswersHasThePeersThatItsMakerWasGiven` failed before.

**Cost.** None.
