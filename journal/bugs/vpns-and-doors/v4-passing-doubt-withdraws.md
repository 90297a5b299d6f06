# V4: a passing doubt withdrew saved records

**Found by** models that tested the gateways and the node under strain.

**How it showed.** Publishing a name during a fetch withdrew all names, and so did another Kubo's refused publish. Ten seconds without file descriptors withdrew everything, for good.

**Cause.** The rule had no outcome between publishing and withdrawing. A failed reading passed for a routing rule by marks, and was remembered as a VPN. All publishers of names shared one peer ID, and were judged by every socket that they had just then.

**Fix.** There are three outcomes, and only evidence of hiding withdraws. A failed reading gives no evidence, and is not remembered. A name is judged as the peer whose sockets its process has, and never by the sockets of a dial.
Two things stay on the careful side. A lasting doubt withdraws once the node moves, since it could not tell its new address while the records live. And a real rule by marks is remembered, since such a VPN takes its rules with it when it drops. That memory withholds, and does not withdraw.

**Cost.** A call during a shortage takes no lease until it is repeated.

**Tests.** `TestAFailedReadingWithdrawsNothingAndIsNotRemembered`, `TestANameIsJudgedAsItsOwnProgramAndNotByItsDials` and `TestADoubtThatIsNotShownWithdrawsOnlyOnceTheNodeMoves` in `egress`.
