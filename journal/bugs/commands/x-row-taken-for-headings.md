# A row without a key was taken for new headings

**Found by** a model that tested the clients.

**How it showed.** After the row `,Keys,no` under `hash,name,private`, every sound row was refused.

**Cause.** Any line without a key that had a cell such as `keys` or `hash` began a new table.

**Fix.** A line that fits the present table, has an empty cell for its key and only one word that could be a heading is reported as a row without a key.

**Test.** `TestAPrivateMarkIsNotLostToTheFormOfItsList`.

**Left.** The rows `-,Keys,no` and `,Keys,private` still begin a new table, so the rows after them are refused.
