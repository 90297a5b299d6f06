# A pointer was not changed or withdrawn by its printed name

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** `pointer set` prints `PEERKEY/LABEL`. Given that name, `pointer set` and `pointer withdraw` exited with 0, and readers went on getting the first value.

**Cause.** A label may have slashes, so the whole name was taken for another label. `PUT` and `DELETE` did the same with the URL that `GET` reads.

**Fix.** The node takes its own peer key and a slash off the front. It does not if it has a pointer with that whole label, so one that was made in this way can still be changed and withdrawn.

**Cost.** A new label that begins with the node's own key must be given by its whole name.

**Tests.** `TestScripts/pointer`, and the script `inputs/pointer_by_name`.
