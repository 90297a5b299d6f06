# P3: "saved" without 8 of the closest 20

**Found by** a tester with a checker of histories, on real processes, and by the simulator's `doubling`.

**How it showed.** A batch called a key saved after a second, while 13 of its closest 20 were slow. A member that woke in a grown community called keys saved on 2 of the closest 20. In `doubling`, a PUT passed over 13 newcomers.

**Cause.** Only a user's call was thorough. Batches, retries and renewals neither waited for slow members nor asked the key's neighbours for newcomers. A call asked the first four members that it had been told of, and went on
whether or not they answered. And a home that had doubled looked like an attacker's, so those who had not signed were discounted.

**Fix.** Every offer that can make a record saved is thorough. It asks the six closest members that are not known to be silent, and others in place of those who give no list, until it has four lists or has asked three times.
While the network grows it wants eight, and allows for the estimate of its size lagging. If a home's members have just shown that the owner's own list is whole, the backlog relies on that for 30 s, for that home only.

**Tests.** `TestAListWaitsForASlowHomeAsACallDoes` and `TestNewcomersAreNotPassedOverThoughTheClosestOldMembersHideThem` in `internal/dht`. The second forces the case of `doubling`.

**Cost.** A call asks for 6 lists in place of 4, and now and then waits one more round trip. A renewal asks for up to 6, calls on up to 15 lapsed members if its key is in the owner's zone, and waits up to 22 s if over 11 closer members are silent.
If all four lists are liars', newcomers whom the owner does not list are still missed.

**Simulated.** `doubling` was run with 1,200 peers in place of 5,000, three times the first publishes, and to the start of its power cut, on seeds 35, 101, 102, 7001, 7002 and 7003. None had a `false_saved`, and the most
that any publish passed over was 6, of the 12 allowed. No run at full size was finished, for want of memory, and the shorter form was not run without the fix.
