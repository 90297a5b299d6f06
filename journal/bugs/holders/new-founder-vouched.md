# A founder that had started afresh vouched for the community that it joined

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

**A founder whose friends have open ports** was the bug `merged-member`, which outlasted that fix. Its members told the sleepers that they had missed nothing, and filled seats in their roll calls.
Now a member [stays new](../../roll-call-witnesses.md) until it has passed a roll call among 8 or more. It fills no seat until then, and ends no doubt of a member that has passed one.

**What is left.** A new community that has grown to 8 members passes such a call by itself. If it is then merged with sleepers of the earlier one, its members should speak for that as before. This is from reading the code.

**Tests.** `TestAFounderThatHasStartedAfreshDoesNotSpeakForTheCommunityThatItJoins` and `TestTheMembersOfANewFounderDoNotSpeakForTheCommunityThatItJoins`.
