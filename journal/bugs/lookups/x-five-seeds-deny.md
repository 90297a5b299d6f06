# Five soak seeds denied saved records

**Found by** the soak. A model traced them with `lanternway-lab sim --explain-key`. All of this is simulated.

| Seed | Traced at | Cause |
|---|---|---|
| 1090057, 1200013 | 25b87665 | [The reader's clock was hours fast, and it knew](../clocks/x-refused-clock-denies.md). Fixed |
| 74 | 25b87665 | The owner's clock was 167 s slow, and its record had a lifetime of 217 s. It dated the expiry and the renewal by its own clock, so the record had run out for 48 s by the true time. `TestARenewedRecordIsNotDeniedBetweenTheRenewalsOfASlowOwner` shows that without any Sybils. It is open, as Q2 |
| 1100065 | da6697dd | In the three of 14 denials that were read, the reader's clock was 22 to 45 s fast, and the record was live. That was [cured since](q2-exits-beside-the-rule.md). One of five other rolls at 25b87665 showed [a gap in that cure](../clocks/x-runs-out-during-lookup.md) and [a paused reader](../clocks/x-paused-reader-denies.md). Both are fixed |
| 1100007 | e89af62a | All five honest signers came back on disks from before the publish, and the other three were Sybils. No reader could have known of that version. Five other rolls at 25b87665 had no denial |

The last is a fault of the lab, which excuses a denial if no honest copy is left. Its `Held` is also true of an earlier version that has run out and not yet been swept.
The next lookup, under a second later, was excused, while the saved version still had 3 s to live. The checker was left as it is, since a change would make it less strict.
