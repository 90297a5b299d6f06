# One identity on two machines

**The problem.** A model that used the system copied `identity.toml` to a second home, and set a pointer on A, then B, then A. About 20 s later readers got B's value again, and nothing warned.
B's audit found A's version and took it for one that B had forgotten. A word that is given since the start is put above anything forgotten, up to four times.

**The choice.** A forgotten version is dated before the start. One that the row does not account for, and that is dated within this run, is another machine's. The later word then wins, and the row is left alone.

| Option | Why it lost |
|---|---|
| Only stop putting words back on top | Each machine would still sign the other's offers again with its own IP address, at every audit |
| Stop publishing altogether | A move in which the old machine runs on for a minute would unpublish everything |
| An ID of the run in each record | It does not tell an earlier run from a concurrent one, so the date is needed anyway |
| Report it to `/healthz` | A supervisor would restart the node, and each restart takes the records back |

**Can it be triggered falsely?**

| By | Why not |
|---|---|
| A liar who replays this run's versions | Their numbers and edits are in the row. A row that is over keeps its number |
| A liar who replays earlier ones, or a restore | They are dated before the node first had an agreed time |
| An earlier run with a fast clock | A version from the future does not count. On a copy or an empty disk, neither does one from the first 20 minutes, unless it is later than a word or a version of this run that holders took without showing it |

What is left takes a fast clock, a restore within that error, and a forgotten version that only liars hold. The node then keeps that word over a newer one of the user's, and reports a twin.

I first compared only with the last version. On one seed of six, the second machine had just signed a renewal when it saw the later value, and put its own back. It now goes by the date of its word too.

In simulation, seven values were set on two machines by turns, and readers got the last one at every look. A third of the members replaying at random caused no alarm after a restart, a restore, a lost disk or an image.
