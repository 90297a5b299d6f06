# A list's mark of a private torrent was lost to its form

**Found by** a model that tested the clients.

**How it showed.** `provide -` published both torrents of `{"hash":[A,B],"private":[false,true]}`, and the private rows of a Markdown table with bold headings.

**Cause.** A JSON value that is a list or an object was read as empty text, which means "public". A heading between asterisks was not known as one.

**Fix.** A list or an object under `private` marks all keys of its object as private. Markdown's emphasis is taken off headings and marks, and stays on other names.

**Test.** `TestAPrivateMarkIsNotLostToTheFormOfItsList`.

**Cost.** The public torrents of such a JSON object are refused with the private ones.
