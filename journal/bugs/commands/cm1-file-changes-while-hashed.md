# CM1: a changing file was provided under a hash that it never had

**Found by** a model that tried inputs which users of similar programs have reported, with the case `provide-file-changes-while-hashed`.

**How it showed.** A download wrote two pieces while `provide` was reading the file. The hash of a mix of both states was saved.

**Cause.** The command read the file without looking whether it had changed. `share` already did.

**Fix.** The command compares the file's size and times before and after, by the function that `share` uses, and fails for that file if they differ.
Two writes within one step of the file system's clock, the first just before the reading, can still pass unseen.

**Tests.** `TestAFileThatChangesWhileItIsHashedGetsNoKey`.
