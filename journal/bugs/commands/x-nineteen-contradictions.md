# The documents contradicted each other in 19 places

**Found by** a model that listed every promise at 664b5929 with its source.

**Cause.** A fix or a failing run changed one page, and the same promise was left standing on another.

**Fix.** Each pair was read against the code. The stronger sentence stays where the code keeps it. Otherwise the difference is in [docs/bugs.md](../../../docs/bugs.md), or the sentence was never true and is corrected. No behaviour changed. The runs are on virtual time.

| | The stronger sentence | Verdict |
|---|---|---|
| 1 | Overload never costs a right answer | Stays. Starved machines are now an open bug, which has no test and was not run again. Peers who are all 25 s late look like dead ones, and that is a limit |
| 2 | A case that breaks a promise is an open bug | Stays, unless the other outcome would break a promise too. See below |
| 3 | A reader that keeps its folder never goes back | Stays, and a full archive is the open bug `full-archive`. It holds about 10 million marks |
| 4 | A restore undoes no later word | Kept by the code since [T1](../publishing/t1-backup-undoes-updates.md), for as long as holders remember. The guide to joining was out of date |
| 5 | Marks, blocks and confirmations cannot be had again either | True, and the guide already said so |
| 6 | The first providers stay on the first page | Stays. Placed IDs are the open bug `filled-home`. A home that is mostly liars is a limit |
| 7 | Unreachable holders give a time-out | Kept since [Q2](../lookups/q2-silence-taken-for-absence.md). The half minute is for keys with a survivor, and the half hour for keys without records. `eleven-deny` is open |
| 8 | An IPFS provide's 200 means saved or findable | Not kept for a round of over 12 keys, which is now an open bug and is stated in the API. It is kept for IPNS, and the guide now says so |
| 9 | A findable record is saved later if it is still live | Kept: in a run, an offer for once was saved when the eighth member came. The Go comment was wrong |
| 10 | Repeating a list costs nothing | Only since the node's start, because the disk may be a backup that lacks a later word. The API is corrected |
| 11 | Lifetimes are not rounded | Kept: in a run, a list's 90.5 s were signed as such. The API was wrong |
| 12 | After a start, `saved` means that holders have signed since | Never true. The receipts are from before, and an audit confirms that the version is still held. The API is corrected |
| 13 | No owner comes twice, and a lookup ends in 10 s | Kept for one key. Both differences for a hybrid torrent are open bugs |
| 14 | Lists run up to 512 lookups | The other figure was already gone |
| 15 | A light client's watch looks every 30 s | Kept: one was told to look 37 times in 20 minutes. The 40 s are a node's probes |
| 16 | A stopped node is offline after 65 s | Stays. Online for 11 minutes is the open bug `replayed-online`. Unknown while its witnesses are silent is a limit, since the other answer calls running owners offline |
| 17 | A member that catches up speaks for no key | Kept in that its word settles no lookup by itself, but for the open bug U3. The Go comment now says that |
| 18 | A web page cannot read the API | Kept for a page without the token. Reading with it is documented use, and the threat model now says so |
| 19 | A link works while one of its peers is up | No design keeps it in a shrunken network, which looks like an island of fakes. The help already said so |

## Limits that were bugs

A row stays in docs/limits.md only if its two histories look alike, and a time-out would break a promise too.

| Moved to the open bugs | Why |
|---|---|
| `eleven-deny`, `eight-new-members` | A time-out would cost only keys without records |
| R2 | More padding would bring the records. The row said 9 liars, but of 300 simulated lookups none was outdated with 9, 13 were with 10, and 69 with 12 |
| `full-archive`, `filled-home`, and a far holder among over 10,000 members | Each comes from a size or a threshold of this design |
| U6, Q8, Q9's lottery, and publishes with half of the members off | They stood on both pages |

| Stays a limit | A time-out or a refusal would break |
|---|---|
| An old version where only liars are heard, or from far away beside a few who say "busy" | That one survivor is enough, and that one liar cannot hide it |
| A newcomer or a light client that has only liars, and no recent link | Joining by `--bootstrap`, and that no founder is indispensable |
| A record that was saved beyond a partition, or hidden by a clock that most members share | That a key without records is ever not found, where members leave or records expire |
| A late restore that revives an offer | That a node renews its offers after days off, since its disk looks the same |
| Updates that all holders have lost take minutes to send again | That a home which has only restarted serves. The rest is the upload cap |
| An owner who is cut off with under a third of the members is offline | That a stopped node is offline within 65 s |

**Tests.** docs/bugs.md names one for each code above. Each is expected to fail.
