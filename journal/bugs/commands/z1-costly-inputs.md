# Z1: a stranger's file took a gigabyte, or a core for minutes

**Found by** a model that tested the node under strain.

**How it showed.** A torrent with nine million entries killed a node that had 768 MiB. A key of 8 MB that began with z never ended.

**Cause.** Every entry of a torrent went into a map, beside two copies of the file. Base 58 takes time with the square of its length, and lengths were checked after decoding.

**Fix.** Torrents and JSON lists are read as they come, so neither needs a limit on its size. Keys, addresses and peer IDs are measured before they are decoded, and the keys of a bulk lookup are counted first.

**Test.** `TestTheWorstInputsTakeLittleMemoryAndTime`.

**Cost.** None.
