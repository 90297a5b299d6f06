# A slow aria2 without metadata was published as a seed

**Found by** a model that traced a failure of `TestBitTorrentAtHome/aria2_with_a_bare_magnet_link` on starved cores.

**How it showed.** An aria2 that had only a magnet link was found after 5.7 s, without the mark of a downloader.

**Cause.** aria2 claims to lack nothing until it has the metadata, so the tracker asks it. That question ended 4.5 s after the announce had come, and without
an answer the tracker believed the claim. The failing run's timing fits that, and its log says no more.

**Fix.** If the time has run out, the tracker asks again before it makes the lease, which may outlast the request. It still believes the claim if that second
question fails, or has no answer in ten seconds.

**Cost.** A slow aria2 is published up to ten seconds later.

**Test.** `TestASlowAria2IsNoSeedWithoutMetadata`.
