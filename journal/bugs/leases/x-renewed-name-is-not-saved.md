# A name that its user publishes again can keep its earlier end

This bug is open.

**Found by** a model that tested the connectors, with an attached Kubo.

**How it shows.** `ipfs name publish` was run twice with one value, five seconds apart. The node answered 200 to both, and readers got the first record. If Kubo is then stopped, the name ends early by up to a twelfth of its lifetime, which is four hours by default.
By the code, a `--ttl` that is set back to five minutes is dropped in the same way.

**Cause.** The node publishes [Kubo's repeat](ip4-added-while-node-restarts.md) only if it adds a twelfth to the name's life, and the user's call has the same form.

**Why it is not fixed.** Publishing every repeat costs a lookup and a publish for each name and minute. The node could publish the last one once the repeats stop, but it is usually shut down together with Kubo. Neither was built.

**Test.** `TestANameThatItsUserRenewsIsSavedWithItsNewEnd` is expected to fail.
