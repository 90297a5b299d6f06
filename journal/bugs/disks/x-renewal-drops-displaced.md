# A renewal during a read error dropped displaced versions

**Found by** a model that worked on owners, from the code.

**How it showed.** Only in a test. A holder whose disk was away took a renewal in the place of its copy. It then no longer showed the owner the word that it had forgotten.

**Cause.** `Server.replace` built the new copy from the request alone.

**Fix.** A copy with displaced versions is not replaced until it can be read.

**Cost.** If its sector stays bad, that holder refuses the key until the copy expires or the node restarts.

**Tests.** `TestARenewalWhileTheDiskIsAwayDropsNoDisplacedVersion`.
