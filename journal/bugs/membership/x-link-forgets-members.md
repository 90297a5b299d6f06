# A link that was made while all were off named only its maker's first contacts

**Found by** a model that tested what operators do, on real processes.

**How it showed.** In 5 of 22 histories of small communities, a newcomer with such a link never connected, probably because those peers had left.

**Cause.** A node that heard nobody passed on the peers that it had been given, and none that it had met since.

**Fix.** It adds a few of the members that it lists or remembers.

**Cost.** Such a link is longer.

**Tests.** `TestALinkThatIsMadeWhileAllAreOffNamesTheMembersThatItsMakerRemembers`.
