# On a file system without modes, every start after the first was refused

**Found by** a model that listed the known bugs, from the code.

**How it showed.** The node asked for `chmod 600`, which FAT and some shares ignore.

**Cause.** The check took the mode of `identity.toml` for a choice of its user.

**Fix.** If the mode is open, the node makes a private file beside it. If that is open too, it goes on.

**Cost.** On such a file system the mount options decide who can read the key, as they did during the first start.

**Tests.** None, since CI can mount no such file system. The refusal elsewhere keeps its test.
