# An archivist with 100,000 keys

**Problem.** `provide -` made one call and one walk for each key, and forgot the rest of its list if either end stopped.
Renewals fell due at random, so they seldom shared a walk. Listing, counting or re-addressing a node's own records went
through all of them under the driver's lock.

**Choice.** A long list is *entrusted* to the node: written down, marked as owed, and tried until saved. It joins renewals
and second tries in one queue (`internal/backlog`).

- **Order.** The address record, then whatever has a version out there, by when that lapses, then the rest. Within each, by
  point. The less urgent may not fill the window, so a renewal never waits for an archive.
- **One walk for neighbours.** Keys within a quarter of a home's radius share a walk for 20 s, even one that is still under way.
- **Renewal by region.** A hand goes round the key space six times in a lifetime, and a record is renewed when it passes
  nearest to mid-life. That is the same window as before, 5/12 to 7/12.
- **Pace.** Half of the upload cap, and one key in 3 ms at most. A holder's gate allows one source about 830 stores a second.
- **Short steps.** The records are in a B-tree by point and are gone through 256 at a time. Status keeps running totals.

Lists of up to 100 still go key by key, since only that way returns receipts.

**Real.** `lanternway devnet` with 50 processes on 6 cores of a busy machine, no upload cap. The archivist got SIGKILL
halfway, and the command was then repeated. One run, with `GOGC` at 50 throughout.

| | Key by key (1,000 keys) | Entrusted (100,000 keys) |
|---|---|---|
| Packets sent for a key | 45.4 | 27.5, which is one to each holder |
| Bytes sent for a key | 16,900 | 9,000 |
| Keys a second | 281, flat out | 331, which is the pace |

- It took 302 s in all. Handing over took about 12 s. The restart took 1.0 s, with 49,760 keys left.
- The same command once more took 2.8 s and sent nothing.
- All of 2,000 sampled keys were found, each from a random node.
- The archivist ended at 149 MiB of private memory, after a peak of 248. Its store was 78 MiB.
- Holders had 57,000 records each (9.0 MB of quota) in 22 to 30 MiB. No gate turned a request away.
- The archivist's own lookups took 37 ms at the median meanwhile, and 163 ms at the 99th percentile.

**In virtual time,** among 50 peers, 400 keys took 13 walks after two power cuts. Under the default cap of 100 kB/s the
queue sent 43 kB/s and saved 20,000 keys an hour. With 100,000 keys, on the wall clock, taking on 256 held the core for
0.8 ms (5.8 at worst), and a status for 0.02 ms.

**What went wrong.**
- The first version dropped the shared walk whenever the queue ran empty. Renewals trickle in, so 400 took 238 walks. The
  test now allows 40.
- The first real run ended at 340 MiB. The driver kept all that it had read from disk in memory for good. That is mended,
  and the collector runs sooner ([threads.md](threads.md)).
- I expected the gate or the quota to be in the way. Neither was.

**Limits.**
- Sharing needs keys that are dense. Among 2 million peers, a quarter of a radius is one part in 285,000 of the key space,
  so by arithmetic 100,000 keys share only about one walk in six. There the gain is the pace and the memory of the list, and
  the default cap allows about 10,000 keys an hour. That only just renews 100,000 keys twice a day, so more need a higher cap.
- Where every peer holds everything, 100,000 plain records take 15.8 MB of the 16.8 that one owner may have of a quota. Past
  that, holders decline. I did not run that case. Since [room.md](room.md), one owner may have 44,000 at a holder.
- At the lowest cap, 20 kB/s, one publish is almost half a second of sending, and the node turned away 21 of 78 requests.
  A quarter of the cap is now kept for answers ([security.md](security.md)).
- After a sleep in which all 100,000 fall due, queueing them holds the core once for 58 ms.
