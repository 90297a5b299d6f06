# Z5: a URL or a pointer's value was changed and then saved

**Found by** a model that tested the commands and the API.

**How it showed.** `/café/films%2Fa.mkv` lost its `%2F`. A value in Windows-1252 was saved with a replacement character.

**Cause.** Go's URL type encodes a path anew if any of it is unescaped, and its JSON decoder replaces bad text without an error.

**Fix.** Only what is unescaped gets escaped. A body that is not UTF-8, or has half of a surrogate pair, is refused.

**Test.** `TestAURLKeepsItsEscapesBesideWhatIsNotEscaped` and `TestABodysTextIsTakenAsItIsOrRefused`.

**Cost.** None.
