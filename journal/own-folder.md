# A node writes only to its own folder

[The design](../docs/design/founding.md#a-node-writes-only-to-its-own-folder) has the rule.

## The problem

The node knew its folder by a path and a file named `lock`. Only the store checked even that. A late mount had it write [a new identity over the real one](bugs/disks/df1-late-disk-loses-identity.md) or [its store over the real one](bugs/disks/df2-late-disk-loses-store.md), and an unmount had it [confirm what went to the bare mount point](bugs/disks/df3-bare-mount-point.md). A dozen files in six packages had the same flaw.

## Where the check is

| Option | Verdict |
|---|---|
| Each writer checks before it writes by path | A mount between the check and the write still wins, and the next new file forgets the check |
| Pass a handle to every writer | The gateways have only a `Node` and a path, so the handle would have become part of the Go API. A new writer could still leave it out |
| Hold one handle of the folder for the node's life | A disk that has been away takes only files that are opened anew |
| **Package `files` keeps the folders that the process holds, and checks them whenever it opens a file below one** | Chosen. Like a lock, holding a folder belongs to the process. Each call opens the parent folder, checks what that has led to, and goes on through the handle |

The price is a list in a package variable. Two nodes of one process that were opened at one path, before and after a mount, both stop writing until the first is closed.

## What makes a folder and a log the node's own

- **The folder** is the same file as at the start, or its `lock` has the same birth time and inode. The second test is for a disk that comes back under another device number. The identity alone is not enough, since a copy of the folder has it too, with older blocks and segments.
- **The identity** is compared by `stat`, and read again only if that differs. So a node that has run out of descriptors does not take its folder for changed.
- **A sound log** is known by its seal, whose name now begins with a prefix that is drawn at each start. The log's seed is not enough, since a backup that has run elsewhere keeps it until the next compaction.
- **A damaged log** is known by its file. A backup that is half unpacked looks damaged too.

Moving a foreign store aside was considered. It loses no byte, but the restart that the user then makes has none of the restored offers.

## What it costs

Each write to the log takes ten calls of `stat` and two reads of the head, and a rewrite takes one more sync. That was counted and not timed. An idle node wakes every three seconds to look.

A node whose `identity.toml` is deleted while it runs now confirms nothing, where it used to write a store for an identity that was gone.

## What is left

- A start on a bare mount point with a link mints a new peer there. That cannot be told from a first start, and it loses nothing of the real folder.
- A [restored small file](bugs/disks/x-restored-small-files.md) is still lost if it arrives between the node's last look and its rename.
- Except on Linux's local disks, a backup of which `cp` has written [less than the head](bugs/disks/x-half-copied-store.md) over the log looks like damage.
- The code for Windows and macOS has been compiled and vetted, and not run.

## Tests

`TestNoMountOrFullDiskLosesAnIdentityOrWhatWasConfirmed` mounts, covers, unmounts and fills three real file systems during 150 lives of a node, before calls, in the middle of them and during the mint. It fails without the rule, and passed on 30 seeds under the race detector.
