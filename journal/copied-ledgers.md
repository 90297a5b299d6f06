# What an owner may sign from a copied folder

**The problem.** A node could not tell a restart from a restore, so every rule had to serve both. Each was either too weak for a restore or too strict for a holiday.

| Bug | What happened |
|---|---|
| T12 | Among four members, one member who had missed a pointer's value confirmed a backup, which then outranked that value |
| T13 | A program's word ranked 7 days behind its time, so on a backup it outranked an update of 8 days |
| T14 | That same rank stayed above the backup's renewals for a week after holders had forgotten it. Readers who had seen it timed out |
| A holiday | A pointer waited for another member without end, on the node's own disk |
| A late restore | Holders keep a withdrawal for two days. A backup of a month brought back whatever had been withdrawn in the other four weeks |

The store now says when it is a copy. All runs below are simulated unless they name a script.

## A copy does not raise its rank

An offer that needs a number above its last version's date waits for 8 holders without doubt, for every member that the copy knows of, for the user, or for one `max_lifetime`. A program's word is capped at that date. By itself this ends T12 and T13.
The wait for pointers on a node's own disk is deleted, which by itself ends the holiday's bug. Both scripts pass on real processes.

| Option | Why it lost |
|---|---|
| Wait for 8 members or the user, without end | A folder that is moved in a community of four would lose its pointers after 12 days. After one `max_lifetime` no later version can be live, so the wait protects nothing more |
| Go by the members that the lists remember | They forget a member after three hours of running, which is less than the gap between a morning's members and an evening's. The doubt's note keeps the count |
| Let one other member without doubt vouch | Its doubt ends after hours, while a holder may be off for two days |
| Drop the question to holders on a node's own disk | An image of a whole disk does not show as a copy. The question costs no wait once the link works, so it stays |
| Never lift a number | No restore could then outrank anything. But readers could never forget a mark without breaking the promise on numbers |

## A program's word leads by one lifetime

T14 needs no knowledge of copies. A program's word must beat a backup's renewals exactly while holders keep it, and 7 days was simply longer than that. Beside the user's offer it is now numbered as if signed one `max_lifetime` later.

My first idea was to give it no rank at all, and to cap a copy's renewals. That fails for any offer over 14 days old, whose every renewal must rank by the clock.
A fixed lead would number the owner's own next renewals by adding one, so that a backup could sign a number that readers had seen. The lead therefore shrinks at half speed. The ledger's model passes unchanged.

## An offer that was ended and forgotten

| Option | Covers | Cost |
|---|---|---|
| Holders keep withdrawals for weeks | Any restore within those weeks | A liar fills stores for weeks with one packet each, and the rule for a valid record changes |
| The owner renews its withdrawals | The same, if it ran until lately | A withdrawn library costs as much traffic as a provided one, and older backups are not covered |
| **Infer it from the owner's last address record** | A backup of any age, restored within about a day of the node's last run | One lookup at a copy's first start |

Only the last was built. A node that has run on has renewed every offer that stood, so one of which a whole home has no renewal was ended. That is wrong only if the node let an offer lapse for two days while it ran, as after a holiday and a run of seconds. So the offer is set aside and reported, and not dropped.
In tests with 4 and 12 members and up to 200 keys, all 3 ended keys stayed ended. In ten restores at 5 to 50 minutes after a death, with a `max_lifetime` of 30, none of 12 standing offers was set aside.

## What is left, as pairs that look alike

| One history | The other | What the node does |
|---|---|---|
| A folder is copied, the node never runs again, and the copy starts three days later | The node runs on for an hour, withdraws a key and dies. Holders have forgotten all of it after three days | It publishes, since a move must need no step. A reader who saw the later word never gets a lower number, nor a pointer's older value |
| A folder is moved after a holiday, and the one other member has left for good | It is a backup, and that member is asleep with a later value | It waits for one `max_lifetime`, and says so |
