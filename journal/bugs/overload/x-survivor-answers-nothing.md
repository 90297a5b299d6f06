# A survivor that was asked for more than its cap allows answered nothing

**Found by** the soak, in simulation, once its nodes had an upload cap (seeds 1000551, 1000581 and 1000597).

**How it showed.** After a disaster had left a few members, every one of their lookups failed for as long as the load lasted, which was 12 minutes in one run.

**Cause.** While calls wait to begin, only one in ten may ask the silent again. Where most members are dead, no lookup ends without doing so twice. So each lookup spent the cap on its first round, and then waited for its deadline.

**Fix.** Once the polls show that most members are gone, a user's call may retry although others are waiting. Those are turned away as busy.

**Test.** `TestASurvivorThatIsAskedForTooMuchStillAnswersWhatItsCapAllows` in `internal/dht`. At the least cap, a survivor answers 30 lookups in two minutes. Asked for eight times as many, it answered 1, and now answers 23.

**Cost.** None was found. Booking each lookup at what the last few had sent gave about 29, and was left out as one more rule.

**What is left.** Such a lookup sends about 70 kB. The three seeds give a whole network's load to one to four survivors, which is some ten times what their caps allow. So nine lookups in ten still fail, and
the checker still calls records lost. That is open, as part of [R13](r13-overload-on-real-nodes.md).
