# X: after a raise at short notice, the few who had taken it up could not look up

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** Nine of 29 members took up a raise that was due in 40 s. From then on their lookups timed out.

**Cause.** The others were still listed. Their replies were dropped for lack of work, but their requests showed them alive. That looks like heavy loss, under which the silent are never given up.

**Fix.** A peer whose last reply lacked the work does not count as alive by its requests. It is given up like a member that has left.

**Cost.** A peer remembers up to 256 such keys. As after any loss of most members, lookups time out for half a minute, and keys without records until those have lapsed.

**Test.** `TestTheFewWhoTakeUpARaiseAtShortNoticeStillFindRecords` in `internal/dht`.
