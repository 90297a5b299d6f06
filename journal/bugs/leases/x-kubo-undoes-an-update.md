# Kubo's repeat of a name can undo an update

This bug is open.

**Found by** a model that tested the connectors, with `clients/kubo_undoes_update` and Kubo 0.43.1.

**How it shows.** The node is paused for 16 s. Meanwhile the user publishes under a new key, and then updates another name. Kubo says "Published" to both. A minute later the name has its old value, and keeps it.
The script passes without the pause, and at 6c279caf.

**Cause.** Kubo holds one lock for all names while it asks the node about a key that it has never published. The update waits for that lock. So does Kubo's own repeat, which has read the old value already, and then publishes that with a higher sequence number.
The fault is in boxo's `republishEntry`. But `attach` now has Kubo repeat [each minute](ip4-added-while-node-restarts.md), and not every four hours. The window is as long as that lookup if two publishes overlap, and otherwise as one write to Kubo's disk.

**Why it is not fixed.** The node gets a signed record with a higher number, which is what a user who goes back to the old value sends too. Kubo's own store has the old value from then on.
Going back to four hours would make it 240 times as rare, and bring back the commoner bug that any publish is missed while the node is off.

**Test.** Only the script shows it, since it takes Kubo's own timer and over three minutes.
