# LM4: many callers of the same keys kept their watches from ever settling

**Found by** a model that tested the system at its limits, on real processes (`brink/shared-watches-never-settle`).

**How it showed.** With 150 callers for each of ten keys, 1,282 of the 1,500 watches showed no page after 240 s, and the node sent at its cap.

**Cause.** Each caller made its own lookup. The node refused some as busy, and a refusal counted as a page that differed from the other callers'. So all of them were told to look again, and more were refused.

**Fix.** Callers with the same question share a lookup that has yet to begin, and one at a time is under way for them. A round of 150 callers now takes two lookups. Each page is still read after its caller has asked.

**What was rejected.** The core shares readings too, but the callers reach it only a few at a time, since each waits for a turn. Handing newcomers the last page would have needed a further rule for how old that may be.

**Tests.** Those of `watchlooks_test.go`.

**Cost.** A caller may wait for another's lookup to end before its own begins. Callers with different parameters or deadlines still look by themselves, and a refusal still counts as a failed page.
