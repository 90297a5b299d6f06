# DF1: a new identity was written over the real one

**Found by** a model that tested the operator's tools, with `tending/late-disk-loses-identity`.

**How it showed.** A disk was mounted, or `identity.toml` was moved in, while the node minted. Afterwards no file had the real secret key.

**Cause.** The node looked for an identity once, before the mint, and then renamed the new file over whatever was at that path.

**Fix.** A new identity is put in place by a hard link, which cannot replace a file, and only in [the folder that was opened](../../own-folder.md). The mint ends as soon as the folder changes, and the node starts again if an identity has arrived. A new token file is made in the same way.

**Cost.** None was seen. FAT has no hard links, so there the node looks and then renames.

**Tests.** `TestAnIdentityThatArrivesDuringTheMintIsUsed`, and `TestNoMountOrFullDiskLosesAnIdentityOrWhatWasConfirmed`.
