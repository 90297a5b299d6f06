# A linked identity or network file kept a node from starting

**Who found it.** A model that tested the fixes of the data folder, on real processes.

**How it showed.** Two set-ups that worked at 48d5d43a were refused with "permission denied".

- `identity.toml` was a link into a folder of mode 751, which the node's user could enter and not list. The hint was to take over that folder.
- At a first start, `network.toml` was a link to a file that the node's user could only read.

**Cause.** Both came with [the rule for data folders](../../own-folder.md). A link's target was opened through a handle of its folder, and a handle takes the right to list.
A mint wrote the network file even if nothing had changed, and a write now follows the link.

**Fix.** A link is read by its path once the data folder has passed its check, since the handle of another folder proved nothing.
A mint keeps the network file as a later start does. It writes only a change, and warns if a file of the same network cannot take that.

**Cost.** None.

**Tests.** `TestALinkedFileIsReadFromAFolderThatCannotBeListed` and `TestALinkedNetworkFileThatCannotBeChangedStopsNoFirstStart`.
