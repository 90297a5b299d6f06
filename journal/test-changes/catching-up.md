# Catching up, and the audit

[The journal](../audit-quiet.md) has the runs that led to these changes.

| Test | Change | Why |
|---|---|---|
| `TestLiarsWhoAlwaysHaveMoreHoldAMemberBackOnlyForAWhile` | Five emptied members may be held back for 10 minutes, where it was 3. The liars date their records before the members' return | The limit of 3 minutes was the narrowing of the promise, and is gone. What it protected was readers, whom `TestALiarThatFeedsAHomeAndIgnoresReadersHidesItsRecordsOnlyForAWhile` holds to the same 3 minutes. **Publishers can now be kept waiting for 10.** Newer records no longer hold a member back, so the old liars would have tested nothing |
| The audit's `founding` | Nodes run with `--store-size 82`, the least, and the hoards have 84,000 records in place of 21,000. The seed draws everything else as before | The default store has grown from 25 to 372 MiB, so no hoarder was ever turned away, and `beside a hoard` failed for never being tried |
| The audit's polling of roles | It goes on while a node's holdings are being listed | A list of a full store takes 10 s, so a node that began to serve meanwhile was charged with `unready`. Its list on serving is now also taken sooner, which is stricter |
| The audit's `behind` | **A new excuse.** A node may lack a record of the hoarder's if the hoarder has been turned away, and the node holds within 1% of the most that any node does | Each full store has about 59,700 of the 84,000, and not the same ones, so no node can hold what each of its neighbours does. The rule still binds for all other owners, and for the hoarder at a node with room. `forgot` and `lost` still bind for its records. Three new stories show either side of the line |
| The audit's excuse for a record that an update takes behind a list's cursor | It also holds if another acknowledged update, during the same list, had first put the record ahead of the cursor | One `forgot` in `rush` was so: updates for an hour and for 17 s came within the list's 0.7 s. The node's lists before and after had the record. Two new stories show either side |
