# A founder's first invitation came with a warning that it may not work

**Found by** a tester of the fixes to the node, on real processes. It was caused by [the fix for a node that has not joined](x-unjoined-node-invites.md).

**How it showed.** `invite` told a founder to ask a member for a link.

**Cause.** A founder that is alone counts as joining.

**Fix.** There is no warning if the link names and counts nobody else.

**Test.** `invite.txtar` in `cmd/lanternway` failed before.

**Cost.** None.
