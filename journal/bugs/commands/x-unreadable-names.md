# A file of names that could not be read stopped the node

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With `names.jsonl` unreadable, the node did not start. So it served nobody, and all that it provided expired.

**Cause.** A torn line was passed over, and any error in reading was fatal. The file only says what the owner calls its keys.

**Fix.** The node warns, and starts with the names that it could read. It leaves the file where it is.

**Test.** `TestANodeStartsThoughItsNamesCannotBeRead` failed before.

**Cost.** Until the file is mended, `list` and the page show keys without names.
