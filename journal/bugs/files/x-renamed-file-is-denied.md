# A shared file was "not found" when it was renamed or touched

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** Each rename, `chmod` or `touch` withdrew the file and published it again. Four such changes gave a reader that kept asking ten answers of 404.

**Cause.** Withdrawals waited for the files that were queued for hashing. But a file that has just changed first waits until it is quiet, and did not count meanwhile.

**Fix.** They wait for those too, for the same 10 s at most. Each withdrawal now has its own time, so that one is not hurried by an earlier one.

**Tests.** `TestAFileThatIsTouchedStaysPublished` in `internal/share`, and the story `rename` of the script `files/share`.

**Cost.** An edited file's old hash stays for about 2 s more. While some other file is being written, every withdrawal takes 10 s.
