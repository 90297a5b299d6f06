# Two tests that the last fixes of the roll call changed

**`TestARecordThatSevenHaveSignedWithANewcomerBeyondAPartitionIsNotDenied`** demanded that 7 of 12 members and a newcomer save. That was [the bug](../bugs/holders/x-newcomers-pass-by-word.md) by which newcomers lifted a side over the bar.
The test now demands that the record is findable and not saved, and still that the other side does not deny it.

**`TestScripts/long`** counted one line for each of 10,000 keys. It has always allowed time-outs, and `find -` prints an unconfirmed record before one, so a run on busy cores had 10,001 lines. It now counts each key's outcome.
That one lookup was of a key that the same node was publishing, across its kill and under a full upload cap. Why it timed out was not traced. Three runs each of this build and of 6c279caf had no time-out.
