# An old link undid a raise at every start

**Found by** reading the code.

**How it showed.** A member's config file, or its container's command, has the link that it joined with. It is started once with a new link that has a raise. At the next start the old link replaced that, with a warning in the log, and the member ceased to be a holder when the raise applied.

**Cause.** The given network always replaced the folder's.

**Fix.** If it is the same network and asks less work, the folder's raises are kept. A difficulty is never lowered.

**Test.** `cmd/lanternway/testdata/change.txtar`.

**Cost.** To take a raise back, it must also be removed from the folder's `network.toml`. The old link's peers still replace the new one's, which matters only to a node that remembers no member.
