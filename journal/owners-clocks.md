# Which clock dates a lifetime

Four bugs came from trusting one reading of the time. All runs are simulated, but for the script.

## Liars' clocks prolonged a record

An owner that heard only 4 liars of 20 members took their time, 9 minutes ahead, and signed a record of 30 s for that much more. The median was over the last 31 replies, and the liars gave all of them.

Now each member has one vote, the silent count, and a correction takes two fifths of those asked. Signing again once the estimate is corrected was not built, since liars could go on serving the first version wherever the second is missed.

**What failed.** The first fix went by the network's size, which is 0 for a moment after a start. It passed in simulation, and the real script still showed 510 s left. The lists' length and the seeds now count too, and the script passes.

## A late clock revived leases

Any step forward counted as a sleep. [The earlier cure](bugs/leases/x-late-clock-revives-lease.md) guessed from a lease's date whether this run had dated it. A lease now has a flag for that, which a start sets and any call of its program clears, also one that is noted only in memory. The date that `SetBack` went by is deleted.

## A clock that was set back between two runs prolonged leases

The row said that nothing shows the next run how much time has passed. But the peers' time does, if the last run has noted how far ahead of that it was. With 4 minutes off, a lease of 20 minutes now ends on time after a stop or a kill, for errors of 8 minutes and of a day.
If all clocks are set back together, the last reading bounds the step, and the lease keeps what it had left.

The boot's ID and clock were not used. They exist only on Linux, and say nothing after a power cut, which is how a board comes to have a late clock.

**What failed.** `Shorten` ran as soon as the clock was agreed, before the note had been applied, and made the leases look freshly asked for. It now waits for that.

## A name that was learned after a restore was withdrawn

Its record has no IP address, so it could not be shown to be where it had been permitted. It is now left to run out, as it would be if the node had never heard of it. It is still withdrawn if any program is suspended. Putting the node's address into such records would also do, but would publish more than the program has asked for.
