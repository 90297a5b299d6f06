# Repair at density, and catching up

No test's limits, timing, workload or seed were changed.

| What | Change | Why it is as strict |
|---|---|---|
| The audit's rule `lost`, in "audit: judge a hot key's misses in linear time" | It went through all of a record's misses at each new one, which took over 10 minutes for a starved run. It now keeps them in order of their starts, and drops only from the front | A miss is excused by something in the time from its start until now, so whatever excuses one excuses all earlier ones. The minute is now counted from the earliest start that is left, which is never later than before |
