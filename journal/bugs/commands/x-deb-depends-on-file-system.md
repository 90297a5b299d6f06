# The Debian package's bytes depended on the file system

**Found by** a tester of the operator's tools.

**How it showed.** Two builds of one commit differed if one had its temporary files on ext4 and the other on tmpfs.

**Cause.** `Installed-Size` counted the sizes of folders.

**Fix.** It counts only files.

**Test.** `packaging/test` compares that field with the files.

**Cost.** None.
