# A second node could start in a folder whose `lock` had been deleted

**Found by** a model that listed the known bugs, from the code.

**How it showed.** A second `store.Open` succeeded, so two nodes could write to one log.

**Cause.** The lock was on a file that can be deleted.

**Fix.** The folder itself is locked too. Windows does not need that, and NFS may not allow it.

**Cost.** One file descriptor.

**Tests.** `TestASecondNodeIsKeptOutThoughTheLockFileIsDeleted`.
