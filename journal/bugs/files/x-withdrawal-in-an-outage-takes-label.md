# Withdrawing a folder during an outage withdrew another folder's catalogue

**Found by** a model that tested the connectors, on real processes.

**How it showed.** Two folders were shared with `--once` and one `--catalog` label. The first was withdrawn while the node was cut off, or was among 4 of 12 members. Afterwards readers of the second got "not found". Without the outage they did not.

**Cause.** `withdraw` looked the pointer up to see whose it was, and took a lookup that had not settled for no objection.

**Fix.** It first asks the node for its own value, as [a running share does](x-label-withdraws-anothers-catalogue.md). That costs one local call.

**Test.** `TestAFolderThatEndsWhileLookupsFailLeavesAnotherFoldersPointer`.
