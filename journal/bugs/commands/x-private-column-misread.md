# A table's column of private torrents was missed or misread

**Found by** a model that tested the clients, on real processes.

**How it showed.** A private torrent was published if its name began with a quoted word, if the headings began with `#` or had an unknown name for the keys, or if a row with a cell too many said `1`. Some public rows were refused, which an earlier fix had caused.

**Cause.** The column was known only together with the other headings, and a row that did not fit was judged by two guesses. A quote that was never closed took the rest of its line.

**Fix.** The column is looked for in any line without a key (`keylist/private.go`). A row that does not fit is judged by its likeliest mark, and by a yes in any other cell in which that could be. At first all those cells counted alike, and a model that tested the fix had `Season 1` refused, and a private `-1` beside a `0` published. A cell whose quote is never closed ends at the next delimiter.

**Cost.** Such a row is refused if its mark is `0` and a neighbouring cell says `1`.

**Tests.** `TestAListIsReadAsProgramsPrintItAndEditorsSaveIt`, and the scripts `private-rows-still-published` and `public-rows-are-refused`.
