# V1: the home's address was published when a VPN dropped

**Found by** a model that tested the gateways.

**How it showed.** In three ways. A VPN on `ppp0` dropped, and the torrents followed the node home. A Kubo that had been bound to a VPN restarted without it, and was published. And the user's own offers showed the home while 900 torrents were still being withdrawn.

**Cause.** Every PPP link was taken for a DSL line. Being bound to a tunnel was not remembered. Only the address record was signed with the addresses that are held back.

**Fix.** A PPP link that another link could be carrying counts as a tunnel, and so does a link with a virtual address such as IPsec adds. Either may really be the line, so neither covers a program that has been in a sure tunnel.
Being bound to a tunnel is remembered. That had to go by peer ID, or by port, since one hidden Kubo would otherwise have withdrawn another of the same user. Every record is signed with the addresses that are held back.

**Cost.** After any move of a node with leases, all its records keep the old address for about 13 s more, as the address record did. A client that the user unbinds from a VPN must be confirmed. So must one on a machine that leaves its own DSL link for another link that it had all along.

**Tests.** `TestAPPPLinkMayBeAVPNAndMayBeTheLine`, `TestAProgramThatWasBoundToAVPNDoesNotFallBackAndTakesNoOtherWithIt` and the seeded `TestNoSequenceLeadsToAHiddenProgramOrWithdrawsAnOpenOne` in `egress`. `TestTheUsersOffersShowTheHomeOnlyOnceTheLeasesAreWithdrawn` in `dht`. "a VPN without an interface" in `TestNoLeaks` has IPsec's address and routes, and no real IPsec.
