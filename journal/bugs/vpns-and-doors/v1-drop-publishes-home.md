# V1: the home's address was published when a VPN dropped

**Found by** a model that tested the gateways.

**How it showed.** In three ways. A VPN on `ppp0` dropped, and the torrents followed the node home. A Kubo that had been bound to a VPN restarted without it, and was published. And the user's own offers showed the home while 900 torrents were still being withdrawn.

**Cause.** Every PPP link was taken for a DSL line. Being bound to a tunnel was not remembered. Only the address record was signed with the addresses that are held back.

**Fix.** A PPP link that another link could be carrying counts as a tunnel, and so does a link with a virtual address such as IPsec adds. Either may really be the line, so neither covers a program that has been in a sure tunnel.
Being bound to a tunnel is remembered. Programs of one name count as one unless they are seen to run side by side, so that a hidden Kubo does not withdraw another of the same user. Every record is signed with the addresses that are held back.

**What failed.** The first fix told programs apart by peer ID or port alone, and a model that tested it got the home's address after `ipfs key rotate`. It also took a DSL line for a VPN while a phone was plugged in, so a link now stays what it was first taken for.

**Cost.** After any move of a node with leases, all its records keep the old address for about 13 s more, as the address record did. A client that the user unbinds from a VPN must be confirmed. So must one on a machine that leaves its own DSL link for another link that it had all along.

**Tests.** `TestAPPPLinkMayBeAVPNAndMayBeTheLine`, `TestAProgramThatWasBoundToAVPNDoesNotFallBackAndTakesNoOtherWithIt` and the seeded `TestNoSequenceLeadsToAHiddenProgramOrWithdrawsAnOpenOne` in `egress`. `TestTheUsersOffersShowTheHomeOnlyOnceTheLeasesAreWithdrawn` in `dht`. "a VPN without an interface" in `TestNoLeaks` has IPsec's address and routes, and no real IPsec.
