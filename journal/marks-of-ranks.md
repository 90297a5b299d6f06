# Marks, now that a number is no longer a time

## The problem
In protocol 2 a record's number was its time of signing, and marks used it for three things: to refuse lower versions, to expire, and as the floor that stands in for lost marks.
In protocol 3 a renewal keeps its edit, and an edit may be any distance ahead. Merely widening the marks, which was the first form (25dd428), had two faults. Both were found by reading.

- A floor at about "now" covered every record that had not been *edited* since. A reader that had lost its archive, or filled it, would have hidden most records for a week or two, where it used to be half a day.
- A liar could sign the highest number. That mark would never expire, and enough of them would lift the floor for all owners above every honest record.

## The choice
A mark has its time of issue beside its number. The number refuses lower versions and says when the archive must be asked. The time expires the mark, picks what leaves memory, and is what a floor hides by if the archive cannot say.

That gives up one thing. Once marks are lost, a renewal by an owner that has forgotten a later edit gets through. Hiding by number would be safe there, at the price above, which every reader with lost marks would pay for every key.
A mark takes 8 more bytes in memory and in the log, and 4 more in the archive, which now holds about 10 million and not 13.

## Migration
| Option | Verdict |
|---|---|
| Tell an old number by its size | A liar's edit in 1970 is as small, and would be widened to a far future at the next start |
| Rewrite the log and the archive at the first start | It needs room for a second copy of up to 256 MiB, and a rule for damaged pages. Not built |
| **Mark the new form in each entry and page, and convert the old on reading** | Chosen. The only write is the digit in the log's head, so that an earlier release refuses the folder |

`archive.bare`, the seal on each frame, and the writing of entries in two parts served only to go back to earlier releases, and are gone. `bare` was also redundant: a new archive takes the highest floor so far as its pages' floor.
`notedMark` stays, because it is how a copy of 29c9538 says that its sender field holds flags.
