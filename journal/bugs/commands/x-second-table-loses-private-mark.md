# A second table in a list was read by the first one's headings

**Found by** a model that mended the reading of lists, and one that read that change.

**How it showed.** In two joined exports, `hash,name,private` and then `hash,private,name`, the second line of headings was reported as a bad row. The private row `HASH,yes,` after it was read as public. So were the private rows of a table with blanks and bold headings. This showed in a unit test.

**Cause.** A cell in the key's column that is no key counted as damage before the line was tried as headings. Emphasis was taken off cells only if they had a delimiter between them.

**Fix.** A line begins a new table if it has a key's heading in the key's column, another known heading, and nothing like a key. Emphasis is taken off with any delimiter.

A model that tested that fix found that new headings without a known column of marks ended the earlier one, also where they were a damaged row, and that a byte-order mark hid the headings of a joined file. So the earlier column now stays until headings name another, and such a mark is passed over at the start of any line.

**Cost.** A second table without marks has its rows refused as private if it has other text in that column.

**Test.** `TestAPrivateMarkIsNotLostToTheFormOfItsList`.

**Left.** A second table with its keys in another column is refused row by row.
