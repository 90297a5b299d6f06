# A Go program that changed its working directory could publish nothing more

**Found by** a tester of the clients, on real processes.

**How it showed.** With a relative `Dir`, as in the guide, every call after `os.Chdir` failed with "cannot write to the data folder", and saved records expired.

**Cause.** The path was used as given at each write.

**Fix.** `Start` makes it absolute.

**Test.** `TestANodeKeepsItsFolderWhenTheProgramLeavesIt` failed before.

**Cost.** None.
