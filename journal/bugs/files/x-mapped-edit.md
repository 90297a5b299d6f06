# An edit through a memory map on tmpfs is not noticed

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** A program mapped a shared file on tmpfs, read a byte, changed it and closed the file. Two minutes later the old hash was still published. An edit by `write` was noticed at once.

**Cause.** A file is read again only if its size, its inode or one of its times has changed. tmpfs changes none of those for a write to a page that the program has already read, and inotify reports no such write.

**Fix.** This is open, and no cure has been tried. Linux does report the closing of a file that was open for writing, but fsnotify does not export that event. It would also miss an edit while the command is stopped, and would have a seeding client's files read again at each closing.
Until then, `touch` the file after such an edit. `get` checks the hash, so nobody is given a wrong file.

**Tests.** `TestAnEditThroughAMemoryMapOnTmpfsIsNoticed` in `internal/folder` is expected to fail, and so is the story `mapped` of the script `files/share`.

**Cost.** None.
