# Reads that waited behind four stuck ones never timed out

**Found by** a model that tested the fixes to disks, from the code.

**How it showed.** With a disk that answers no read, the fifth call for held records lasted until the disk was back. That was on virtual time.

**Cause.** A read's timer began when a worker took it.

**Fix.** It begins when the read is queued.

**Cost.** A read also fails if it waits 10 s behind others that are only slow.

**Tests.** `TestReadsThatWaitBehindStuckOnesTimeOut`.
