# A folder that gave up a label withdrew another folder's catalogue

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** Two folders were shared with the same `--catalog` label, and the first was then given another label, or was stopped. Readers of the second got "not found". By the code, a running command would have set the pointer again after 8 hours.

**Cause.** A label is the node's, but a share withdrew the pointer as if it were the folder's. A running share also took it for granted that the node still had what it had set.

**Fix.** A share leaves a pointer that leads to a key which the node publishes, and not for this folder. At each listing, a running share sets its pointer again if the node has none with that label.

**Cost.** Each listing takes one more local call. A `pointer withdraw` of a running share's catalogue is undone at the next listing, as a withdrawal of its files is.
If the folder that set the pointer last gives up the label, and the other is shared with `--once`, there is no pointer until that one's next run.

**Tests.** `TestAPointerThatTheNodeNoLongerHasIsSetAgain` in `internal/share`, `TestScripts/share`, and the stories `label` and `handover` of the script `files/share`.
