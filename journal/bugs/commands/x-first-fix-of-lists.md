# X: the first fixes of lists and commands misread inputs that had been right

**Found by** a model that tried to break those fixes on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A key that was commented out with `;` was published | Without headings, only the number of cells was compared | The key must also stand in the last row's column |
| Valid JSON was taken for torn | A second line that began with a brace was enough | If the first could go on, the second must be a whole document |
| A list within an object lost that object's name, and any `result` was taken for a list | Entries left before their object had ended | They wait for its end, which also carries a `private` to them |
| A public row was called private | Its name had a delimiter in it | Extra cells count as the name's |
| A word such as `"sha256"` ended a JSON list, and `None` made a row private | Any heading was taken for a table's, and any unknown word for yes | A table is a list of lists, and `None` and `null` mean no |
| `LINK<LINK>` was refused, and a hash in a link's name was published | The check for several links was too broad, and a list then split the line | The first is read as one link, and the second is an error |
| `withdraw` of a private torrent that an old disk had forgotten exited with 0 | Unknown was taken for never published | It is refused, with a hint, unless only its folder was named |
| `find` of 64 digits took 16 s on a node that was cut off | A time-out was followed by a lookup of the first 40 | That is left out if no peer answers |

**Test.** `TestAListIsReadAsProgramsPrintItAndEditorsSaveIt`, the CLI script `library`, and `TestFindMakesNoSecondLookupOnANodeThatIsCutOff`.

**Cost.** None.
