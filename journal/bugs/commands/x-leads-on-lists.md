# Lists published private torrents, lost rows, or refused what once worked

**Found by** models that tested the fixes to lists.

| How it showed | Fix |
|---|---|
| A torrent with `private` inside its `info` object was published | That flag counts |
| So was one in the text of `transmission-show`, which says that it is private only after its hash | The hash in such a report is refused, and the message asks for the torrent's file |
| A torn line of JSON ended the list if a blank line followed, or if it was an array | It costs only itself |
| A `result` beside a hash failed the list, or added its own keys | It counts only in an object that has no key |
| A magnet link with a name, followed by its own hash, was refused | The repeated hash is dropped |
| `pointer get` did not find a label that ends in invisible characters, as some flags do | If the bare label has no pointer, it is looked up as it was given |

**Tests.** The three tables of `internal/keylist/keylist_test.go`, and the CLI script `pointer`.
