# Renewing while every reply is late

**The problem.** With all honest packets 3 s late, records of 30 s lapsed although their owners and holders were up. [The first fix](bugs/overload/x1-late-peers-lose-renewals.md) sent renewals first, and made readers time out on the rest.

A trace of one owner's requests showed three causes.

1. No receipt came in time, so the owner took its record for lapsed. It then reserved a place as for a new key, which costs a round trip of 6 s before the record is even sent.
2. The window fell to 2.4 kB, and each request kept its room for the whole delay. That is under one record a second.
3. An attempt that was waiting for receipts held up the next version until two thirds of the lifetime. One that only delivered a version again held it up altogether.

The table counts the looks in which under 8 honest members had a live version, among 36 simulated members with lookups going on. The delay lasts for 75 s.

| Change | 72 keys, 3 s | With 9 prompt liars | 288 keys, 3 s | 72 keys, 5 s, liars |
|---|---|---|---|---|
| Looks | 15,120 | 15,120 | 60,480 | 15,120 |
| None | 34 | 0 | 7,604 | 189 |
| The first 4 kB go outside the window | 516 | 0 | 7,516 | 208 |
| That, and no place is reserved | 0 | 0 | 211 | 224 |
| Those, and the next version is signed on time | 0 | 0 | 0 | 0 |

My first guess was that the window alone was at fault. Exempting renewals from it made things worse, since the reservations used up the 4 kB.

On other seeds, `TestARenewalThatIsAboutToLapseWaitsForNoOtherBackgroundWork` then showed the same without any delay. Under the least upload cap, one renewal asked dead members a hundred times while the next had not been sent at all, and after a restart renewals gave way to lookups.
So in a record's last 20 s those first 4 kB go ahead of all else even without strain, and are counted from after the question to the holders.
I first did that for the whole last minute. A restarted library's renewals then held lookups up for as long as 4 s, on 6 of 12 seeds.

**Cost.** An owner whose own uplink is the queue sends 4 kB more for each record that is within a minute of its end. The backlog's pace still holds that to half of the upload cap.
