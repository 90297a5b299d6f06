# K4: a node served before it had caught up

**Found by** testers of clients' histories and of lying peers, on real processes.

**How it showed.** A member on an empty disk served after 4 s with a fifth of its records. On its sixth empty start it was refused them, and served all the same.
A stranger who kept updating 640 records at one node had it serve without half of what was saved while it was down.

**Cause.** A round counted sessions that had ended, whatever they had compared. Those with neighbours who share no keys end first, and 13 of them cut the rest short. One was enough if all others had been refused.
A session whose credit ran out counted as whole, and older versions of junk used the credit up.

**Fix.** In `replication/catchup.go` and `session.go`:

- A round counts at 32 points of the range, and at each only the neighbours who should hold it. It ends well only if more of them are through than have been refused, cut short or are still sending.
  One that has had all its credit and shown nothing counts on neither side.
- Otherwise it is repeated. Liars could bring that about for ever, so a member gives up after 10 minutes. One that may be a last holder gives up after 20 s, unless records are coming.
- A neighbour that was outvoted is still pursued, and asked to [name what it will not send](x-one-doubt-for-all-keys.md). The member answers for those keys as [unsure](../lookups/r6-silent-home.md), for up to 10 minutes.
- Once a neighbour has sent an older version, each `Pull` says which numbers the asker has, so no more are sent. A routine session has credit for as many parts as the store has lately changed.
- Members who are catching up share a second allowance, as large as all the ordinary ones together.
- A round for a wider range in which nobody answered widens nothing.

**Tests.** `replication/catchup_test.go`. Each of its tests failed before the fix. In the first, the member served without 6,985 of 10,000 records.

**Cost.** A member serves later, by the time that its records take to come. Liars can have a holder send twice as much as before: its store 12 times in three hours. `Pull` has two more fields, which the release before ignores.

**What is left.** A store that is nearly full cannot take all that its neighbours have, and serves once it has the records of those who hold little. A neighbour that withholds a record for over 10 minutes is no longer waited for. The audit's `behind` under overload had [another cause](../overload/r13-overload-on-real-nodes.md).
