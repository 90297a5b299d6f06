# `share` served a resume file with the key to a private tracker

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** A shared folder had a private torrent, and resume files in the forms of qBittorrent and rtorrent with its tracker's URL. The torrent was left out with a warning. The others were in the catalogue, and another member fetched the key. The test wrote those files itself.

**Cause.** `provide` and the page leave a client's own files out of a folder, and `share` did not.

**Fix.** `share` leaves out the same names with a warning, also if an earlier run has hashed them.

**Cost.** aria2's control files are left out too, though they have no key. A torrent that is cut off before its `private` flag is still served.

**Tests.** `TestAResumeFileIsLeftOutSinceItHasATrackersKey` in `internal/folder`, and the story `secret` of the script `files/share`.
