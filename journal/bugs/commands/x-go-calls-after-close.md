# `Invite` and `SetNames` worked after `Close`

**Found by** a tester of the clients.

**How it showed.** `SetNames` wrote to a folder that had been released, and `Invite` gave a link without trying its peers. Out of time, it failed with a bare context error.

**Cause.** Neither asked whether the node was closed.

**Fix.** Both fail with `ErrClosed`, and `Invite` with `ErrTimedOut`.

**Test.** `TestInviteAndSetNamesFailLikeOtherCalls`.

**Cost.** None.
