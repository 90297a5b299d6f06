# Tests changed for short names and unpadded requests

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| `rpc.TestOurOwnCallsLeaveBackgroundWorkItsShare` | With jobs of 60 and 30 padded Finds, renewals get 20 kB/s of the cap and calls 60 | The same bounds twice: with Syncs, which are padded to the same length, and with three times as many unpadded Finds | A Find to a known peer is now a third as long. The test's jobs never end, so one that sends less than the 12 kB set aside for it never gives the rest back. Both cases keep the jobs' bytes |
| The honest lister of `lookup`'s scenes, the lab's lying listers, and the benchmark's stand-ins | Each cut its list to the room of the reply | They answer an abridged Find with short names, by the node's own `Find.Fit` | Liars still name 24 members. Without it they could name only 8 |
| `TestALiarCannotIntroduceANewcomerInAFoundersName` | A lister replaces the first contact of each list with the founder at a liar's address | It adds that contact where a list has no whole one | The lie is in every list, as before, and the demands are the same |
