# Z3: private torrents were told to the community

**Found by** a model that tested the commands and the API, and one that tried reported inputs.

**How it showed.** `withdraw FOLDER` signed a withdrawal for a private torrent that `provide` had refused. A client's list in JSON had its private torrents published.

**Cause.** The check stood in one caller, and lists did not carry the flag. `find` had the same gap.

**Fix.** The check stands where every item gets its key. JSON and tables carry the flag. `withdraw` takes a private torrent only if the node has published it.

**Test.** The CLI script `library`, and `TestAListIsReadAsProgramsPrintItAndEditorsSaveIt`.

**Cost.** `find` of a private torrent's file now exits with 2. Its info hash still works.
