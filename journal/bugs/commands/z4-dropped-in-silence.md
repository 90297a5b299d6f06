# Z4: rows, names and output were dropped, mostly with exit code 0

**Found by** a model that tested the commands and the API, and one that tried reported inputs.

**How it showed.** A restart lost hundreds of names. One torn line of JSON ended a list. Results on a full disk were lost. `--resume` skipped a hybrid. A row with an empty first cell was taken for a comment.

**Cause.** Errors of names and of output were thrown away. JSON was one stream. The file of `--resume` knew an item by its first key.

**Fix.** Names are sent with the same patience as keys, and a lost one fails the command. All results go through one writer that keeps its first error. A line of JSON stands alone unless its document goes on. `--resume` goes by all keys, and an answer that was cut short settles nothing. A line that begins with a semicolon is a row if its key is in the key's column, and an error if that cannot be told.

**Test.** `TestNamesAreSentAgainIfTheNodeGoesAwayMeanwhile`, `TestADamagedLineCostsNoOther`, `TestAListIsReadAsProgramsPrintItAndEditorsSaveIt` and the CLI script `findall`.

**Cost.** None.
