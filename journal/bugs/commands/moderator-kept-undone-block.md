# A moderator's list kept an owner who had been unblocked

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** While `block --publish --listen` ran, the moderator's line was down for 80 s, in which it blocked an owner and unblocked it again.
Afterwards its node listed no block, but the pointer had the owner, and a follower said "not found" for that owner's saved record. That still held three minutes later, and would have for up to 20.

**Cause.** The command compared the blocks with the last list that it had published with success. The node keeps a pointer that it could not save, and publishes it later, so that list was no longer the pointer's.

**Fix.** After a failure the command publishes again, whatever the blocks are. That costs nothing.

**Test.** `TestAModeratorTakesBackABlockWhosePublishHasFailed`.
