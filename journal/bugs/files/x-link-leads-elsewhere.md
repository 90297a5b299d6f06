# A shared link that came to lead elsewhere left the former folder published

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** A link such as `/srv/current` was shared with `--once --base-url`, switched to a new release, and shared again. The files that only the old release had were renewed for good, at dead URLs. A running command went on sharing the old release.

**Cause.** The node knows a folder by its path without links, so it took the new release for a second folder.

**Fix.** Each share notes the path that the user gave and its base URL, beside its index. Once it is in step, it withdraws any other folder that has the same note and is not being shared. A running command starts over when its path leads to another folder.
To know a folder by the path as given would be simpler. But existing folders would get new IDs, and two spellings of one folder would be two folders.

**Tests.** `testdata/share.txtar` in `cmd/lanternway`, and the stories `link` and `relink` of the script `files/share`.

**Cost.** One more small file for each share. A folder that has not been shared since this change has no note, and takes `withdraw DIR`.
