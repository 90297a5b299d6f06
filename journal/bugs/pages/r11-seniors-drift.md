# R11: up to 7% of `online-day`'s pages lacked an owner

**Found by** the simulator's checker. No cause was known.

**How it showed.** The pages were full, and were all of the most popular key or two. After three to five hours a later provider appeared on nearly every one, and one of the ten seniors after another faded from them, for good.

**Cause.** A new holder asks the others who came first, and takes the owners that most voters list. The scenario's Sybils are a third of the members and answer that nobody did, which counted as a vote that puts every owner last.
Where they were half of those who answered, no owner had a majority. The holder then kept the order in which repair had brought the records, and voted for that when the next one asked.

**Fix.** An honest member that holds nobody refuses, so an empty first page is now no vote at all (`heir.ask` in `internal/dht/replication`).

**Test.** `TestLiarsWhoNameNobodyDoNotMakeANewHolderForgetTheOrder`. In the first 8 hours of `online-day` with seed 101, 453 of 27,452 pages lacked an owner before the fix, and 2 after it (simulated). The whole day and the other seeds were not run.

**Cost.** None.

**What is left.** Liars who name somebody still count, and win where they are most of the voters. That is [K10](k10-seniors-lost.md).
