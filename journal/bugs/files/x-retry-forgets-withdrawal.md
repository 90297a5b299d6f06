# A second `share --once` succeeded while its withdrawal was unsaved

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** The node was cut off, and a file was deleted. The first run exited with 3. The second exited with 0 at once, while others still found the file.

**Cause.** The node's listing of a folder has only its live files, so a later run knew of nothing to wait for.

**Fix.** A run also waits for the node's unsaved withdrawals whose names begin with the folder's, or that have no name. A list of them on disk would be exact, but the command keeps no state that could disagree with the node.

**Tests.** `TestAWithdrawalOfAnEarlierRunIsNotSavedUntilTheNodeSaysSo` in `internal/share`, and the story `retry` of the script `files/share`.

**Cost.** One more call to the node. A run may wait for a withdrawal that is not its own. It can still miss one behind 1,000 of other folders, or one whose name another folder has since replaced. Nor does it see an earlier run's unsaved removal of a URL from a key that stays published.
