# Members who count on both sides of a partition let a saved key be denied

This is the open bug `both-sides`.

**Found by** a model that tested the roll call, by reading its argument.

**How it shows.** There are 80 members, and 20 liars who answer on both sides. 39 members are cut off, and the other 41 save 80 keys. One of those 41 then changes sides.
The small side said "not found" for 49 of the keys, a minute later and again after two. The member that had moved held the other 31. When it reached both sides all along, 53 were denied. When it stayed, all 80 timed out.

It needs no liar. Among 100 honest members, a second partition that cuts off other members than the first is enough, for a key that none of the 21 members common to both large sides holds.

**Cause.** The bars make a writer and a reader hear one honest member in common. But that member only answers a ping, and is seldom among the key's holders.
So the roll call shows only that two sides with no honest member in common cannot both pass. Each further member in common makes a denial rarer by the share of the keys that it holds.
Two such members among 40, and three among 80, left none of 80 keys denied.

**Not tried.** The reader cannot tell this from two fifths of the members having died. A writer could ask for so many of the replica set that every reader's 11 include a signer, and would then save much less in an outage.

**Test.** `TestMembersWhoChangeSidesDoNotLetASavedKeyBeDenied` is expected to fail. The script is `partitions/member_on_both_sides`.
