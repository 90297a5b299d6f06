# A founder that had started afresh vouched for the community that it joined (partly fixed)

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** Two of 12 members had slept through an update, a withdrawal and a new key, and were then the only ones on. They timed out, as they should.
The founder had lost its disk. It started with a new identity, one friend joined it, and its operator ran `join` or restarted it with a member's link.
About 25 s later the founder, its friend and a sleeper all gave the old version and the withdrawn record as settled. Nobody lied.
If the friend had an open port, the new key was "not found" too. A founder that started with the link had no wrong answer.

**Cause.** The founder's lineage and the times of its absence were about the community that it had founded. It kept them, and so told the sleepers that it had been there throughout and missed nobody.

**Fix.** The store notes that a node has founded a community with nobody to join through. If such a node has listed no other member when it is first given peers, it gives up its lineage and those times.
It is then a newcomer like any other. A founder that the network file names keeps both. Only the operator can give a node peers, so a liar cannot cause this.

**What failed.** Giving up only the times was not enough for `join`. The node's next round ended before it had listed anybody, and it then counted as complete again.

**Cost.** A founder that is the only member, and is given a link whose peers are off or have lost their records, reports `store-lost` until one with records answers or its operator runs `forget --anew`.

**What is open.** A new founder whose friends have open ports is not told apart from a member that was always there, and nor are those friends. That is `merged-member`.
They are given no link, and nothing on the wire says which founding a member's records go back to. A cure would have a comparison name that founding, which changes the protocol. It was not built.

**Tests.** `TestAFounderThatHasStartedAfreshDoesNotSpeakForTheCommunityThatItJoins`. `TestTheMembersOfANewFounderDoNotSpeakForTheCommunityThatItJoins` is expected to fail.
