# Checked histories of protocol 3

A separate script, which is not in this repository, runs real nodes under faults and checks every answer from its bytes. There are 45 honest members and 11 of the lab's liars, with default caps, 5% blocked pairs and 1% loss.
It makes 50 lookups and 4 writes a second, and single nodes leave and return all the while. The liars' decoys fill the pages of popular keys, so the nodes are often at their caps. Each row is one run.

## Beside 29c9538

Both builds ran side by side through five faults: a third of the members killed, emptied, starved and throttled, and then a wave that doubles the network. The random choices differ between the two. The shares leave out outages and the minute after each.

| | 29c9538 | 38c7f04 |
|---|---|---|
| Lookups of live keys that fail or take over 5 s | 6.0% of 8,378 | 7.1% of 7,768 |
| The same for keys without records | 6.5% of 1,973 | 17.0% of 1,939 |
| The same for publishes | 2.8% of 1,573 | 3.8% of 1,516 |
| Forged, expired, rolled back, outdated or falsely saved | 0 | 0 |
| Whole answers that lack an owner | 19 of 18,604 | 4 of 11,094 |

The missing owners that were read, in both builds, had records of 30 seconds while their owners were throttled or the wave came. The checker also called 7 copies forgotten at 38c7f04. The three that were read were there,
beside an older copy for a salted home, which the checker took for the only one.

**Keys without records have got worse here,** although [sources](sources.md) were built to cure just that. From the second fault until the wave, about one in seven of those lookups ended as unsure, at all readers.
A build that says why showed each home needing four or more different sources, most of them silent. A reader is unsure if most replicas need *any* source that it has not heard, but asks again only those that two fifths need.
That was seen during an outage, and is a lead and not a proof for the time after one. Things to try: count the need for each source by itself, and stop needing a silent source whose copies other neighbours share.

## Twelve faults

A longer run at 3d2bedc, before b20df5b, had 5 outdated answers in 72,509, all 60 to 75 s after the key's holders had been starved or throttled. In those that were read, the newer version was a withdrawal or had expired, so it was on no holder's page,
and liars stood among the closest. It was not traced further, nor run at 29c9538. The same run had 21 running owners called offline, and 76 copies that a member lacked when it began to serve, which may be the older salted copies again.

Three of its complaints were the checker's own, where they were read:

- A "rollback" after a restore, from a backup that was made during the lookup and so before its mark was written. That was traced in an earlier run, and this one's look the same.
- An offer for once that was "renewed". A later call for once had failed, and the earlier word was said again above it, with its old expiry.
- In a first run, copies that were "forgotten". The script kept only the first 84 bytes of each, which no longer have the whole number.

## The audit

`rush` with seed 90417 ran at d222f1b on five cores, which the test suite also used for most of that time. It had no outdated answer and none that was called findable and was not, against 2 and 3 before b20df5b. `behind` fell from 596 to 42.
But only 17 to 50% of the lookups succeeded, with 108 `lost` and 61 `not_serving`, and 4 settled answers lacked a live record. It says little about rates, and has yet to be run on 32 quiet cores.

## What the leads came to

**The outdated answers came from the reader itself.** A build that printed what each witness had said showed 2 more in 27,854 checks, both on later pages. No honest holder had been asked about the owner.

1. A liar replays an old, live version. Few list it, so the reader keeps it beside its mark, in case it is an update that was never saved.
2. In a later lookup a liar replays a still older version, which has expired. Nobody is asked about a dead version, since it will not be returned.
3. As its last step, the reader puts the kept record in the place of the older one. The withdrawal is on no holder's page, so nobody has shown it.

Since dd0d4381 a kept record enters the tally as soon as its owner comes up, and the holders are asked about it like any other. I had expected either too few honest voters or slow repair, from the timing. Neither had a part.

**The time-outs of absent keys** have [a page of their own](sources-by-key.md).

**The audit** was run again at 92c0386, on five cores, with 75 `behind`, 237 `lost`, 67 `not_serving`, and 11 settled answers that lacked a record.

| What | Cause | Cure |
|---|---|---|
| `behind` | In all 75, the node had several copies of one owner's record, for a key's own and salted homes, and not all of one version. An update goes to home 0 alone. | A holder keeps one version for all of a key's first five homes (46580fc8). |
| So many salted copies | The network's size was counted again only after it had grown by a quarter. Homes then seemed to have 30 members on average, which is the writers' limit. | It is counted again after a thirty-second (ed3491ff). |
| Answers that lacked a record | All 11 were of records that live for 31 to 46 s, while a publish took up to 30 s. The last version that anyone was shown had expired, and the next was not yet signed, or only seconds before. | None. An expired record must not be returned. |
| `lost` and `not_serving` | The cases that I read were all time-outs and "too busy". The cores had more to run than they could throughout. | None. |

The load script's run with those cures had no outdated answer. It had four other complaints, of one case each. A "rollback" was again from a backup made during the lookup.
A missing and a buried record each lived for 30 s, with a fault in force on the uplinks. A running owner who was called offline was not traced.

## The audit afterwards

`rush` with seed 90417 ran again at 09469ad6, on five cores. 43 to 52% of the ordinary lookups succeeded, against 21 to 37%. No answer was forged, expired, rolled back or outdated. It still fails.

| What | Before | After | What is known |
|---|---|---|---|
| `behind`, with an outdated copy beside a newer one | 75 | 7 | The one that I read had over 10 copies, so the key had gone beyond the first level of salted homes |
| `behind`, with no copy | 0 | 11 | They are at two newcomers, which served 20 and 41 s after they began to catch up. That fits the rule which gives up after 20 s if most neighbours are behind too. I have not shown that, nor ruled out this round's changes |
| `forgot` | 0 | 1 | The owner was publishing a version that lives for 24 s, and the list took two pages. If that arrived between them, it moved the record behind the cursor. That is not proved either |
| `lost`, and `not_serving` | 237, and 67 | 143, and 55 | They were not read |
| Settled answers that lacked a record | 11 | 3 | Again all were of records that live for under 40 s |
