# A file that 16 other folders had kept a share from withdrawing anything

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** A folder gained an empty file, which 16 other shared folders had too. `share --once` exited with 2, and a file that had been deleted stayed published. By the code, a running command would have ended.

**Cause.** The node takes one key from 16 folders at most. It refused the whole call, and the command took that for a reason to give up.

**Fix.** A refused call is halved until only the files that are to blame are left. Those are left out with a warning, and offered again after each listing.

**Tests.** `TestAFileThatTheNodeDeclinesCostsNoOther` in `internal/share`, and the story `common` of the script `files/share`.

**Cost.** Up to 20 more calls to the node for such a file. `--once` still exits with 2, as for any file that is left out.
