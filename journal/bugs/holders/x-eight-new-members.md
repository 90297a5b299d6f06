# Eight new members end the doubt of a founder without its store (open)

**Found by** a model that sorted the documented limits from the bugs. All runs here are simulated.

**How it shows.** The founder of 12 members moves with its identity alone, to where none of them finds it. Once seven newcomers have joined it, a saved key is "not found".

**Cause.** At 8 members the founder stops counting as lost, newcomers count as having had a source, and readers stop heeding an unsure founder.

**What was built.** All three exits were closed. A founder stayed lost at any size, until it compared with a member that had a source or had run for `max_lifetime`. A newcomer whose bootstrap peer had forgotten records did not become a source. Readers heeded an unsure founder at any size.

| Members on the founder's side | Keys that a newcomer denied, of one saved key and 19 without records |
|---|---|
| 8 or 16 | 0 |
| 30 | 2 |
| 60 | 13 |

The saved key timed out at each size. But the doubt reaches only lookups that ask the founder, so it covers fewer keys as the island grows.

**What it broke.** It was not kept.

- A community that has really been replaced timed out on keys without records. `TestAFounderWhoseCommunityIsGoneSaysThatAKeyHasNothingOnceItHasANewOne` failed.
- So did the founder of a new community of 12 whose identity was minted beforehand, as the troubleshooting guide suggests for a slow machine. It was still lost after an hour, where it now answers within two minutes.

By the rule, both would last for `max_lifetime`. The founder sees the same in all three histories, so only its operator can tell them apart. A cure needs a way to say "this community is new", and a doubt that members pass on.

**Test.** `TestAFounderWithoutItsStoreDeniesNoSavedKeyAmongEightNewMembers` is expected to fail.
