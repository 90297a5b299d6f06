# N8: a release's bytes depended on the umask

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Under umask 077 the archive differed, and `dpkg-deb` refused the control folder.

**Cause.** `cp -R` keeps a checkout's narrower modes, and the script's own umask can only take bits away.

**Fix.** The script sets the modes of all that it copies.

**Test.** `packaging/test` builds from two checkouts, under 022 and 077, and compares the sums.

**Cost.** None, but two more builds in that test.
