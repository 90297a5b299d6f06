# After an absence

These were the rules in full at 1b7f746a. [The design page](../../docs/design/absence.md) is the one that is kept up to date.

[Keeping records](holders.md) says how members compare and hand over.

*Invariant: a member's word settles only what the members that it has heard out can account for. Where they cannot, it says so for as long as that is true, and still shows what it holds.*

A start, a join, a pause, an old disk and an empty disk are all one thing, an **absence**: a time in which others may have saved what the member lacks. They differ only in when it began.
Once a minute a member writes down when its records were last up to date and it heard others, and when it last had no doubt at all. An empty disk has no such time, and a copied folder's is not believed. A store of an earlier release goes by its last note of the clock, or else by when it last took another owner's record. If its member was still a newcomer it has no such time, unless that member has no bootstrap peer, like a founder.

Back from an absence, the member [compares with its neighbours](holders.md), and keeps asking those that have more or are silent. One is **heard out** once a comparison has left nothing to fetch, and it has no copies to hand over.
In a network that has grown, nearly all have such copies, which the member has fetched from others. So three or more who stayed are also heard out if it holds all of a random sample of those.
For each key the member counts its neighbours, and one function, `tally.judge` in `replication/doubt.go`, turns the count into a doubt.

| Doubt | A reader gets | The member signs |
|---|---|---|
| None | Records, or "not found" | Yes |
| It may lack records | Records with a cursor, or a time-out | Yes |
| Its records may be old | Unconfirmed records | Yes |
| It is behind | Unconfirmed records | No |

An answer names up to three of the holders that the member awaits, and a reader that hears those itself settles. An answer that cannot name them all says so. Readers go by most of a home, and three replicas without a doubt are enough, so liars cannot spread one. A reader whose own records may be old knows of an absence at first hand, and asks for 8.

## Whose word counts

Any one member's word settles records, since a last survivor has to be enough. "Not found" takes more: every member who may have saved the key is heard out, or else a **credible testimony** says that nothing is missing. A testimony is credible if it comes from any of these:

- 8 members, or over a quarter of those who are known there.
- A founder, or the maker of the member's link.
- Most of its bootstrap peers, counting the silent.

A fifth of a large club are 8, and liars claim to hold every key. So an absence has a second test, on the member's whole **neighbourhood**: all who share a key with it. Its **missing** are those who are not heard out, and have been listed since the member last had no doubt.

| The missing are | The witnesses must also be |
|---|---|
| Fewer than the witnesses and at most a third of it, as after a night from which most come back | 8, over a quarter of it, or most bootstrap peers |
| More, as when a shift is off | Over a third of it |

A founder or the maker of the link needs no such test, and nor do all the bootstrap peers together. A newcomer cannot count the missing, so it takes each member that warns it, and has its own disk, for one.

The first test alone decides [when a loss has ended](founding.md#a-loss-is-inherited).

## Members who are listed

| Count | Members who |
|---|---|
| `settled` | are heard out, stand near the key, and await no listed member themselves |
| `stayed` | were settled before this member's return |
| `owing` | have answered, may have served during the absence, and are not heard out |
| `ran` | have not answered, though their announcements show that they ran during the absence |
| `unheard` | are not heard out. Those who answer and were away for as long do not count |

The first line that applies decides.

    the absence was under 12 minutes, and under 8 can have signed  no doubt
    it came with nothing, and one who is owing is filling it       behind
    8 are settled, or a founder or most bootstrap peers are        no doubt
    those who are giving it much match those who have caught up    behind
    owing > 0, and stayed <= owing                                 may be old
    ran > 0, and nobody who has caught up is heard out             may be old
    unheard > 0, and stayed <= unheard                             may lack
    otherwise                                                      no doubt

In ordinary churn about 20 have stayed, so nobody waits. In a new community only the founder has, and the bootstrap peers pass its word on. Those who can have signed are the unheard, and those who say that they have **forgotten** records: their disks are empty, copied or salvaged.

Those who are outvoted here still leave the doubt of [the next section](#members-who-have-lapsed), unless the testimony is credible. Any of the awaited may be a liar, so the wait for them ends after 32 minutes. By then a member that was paused or cut off at the return has lapsed. Liars gain only that time, once for each absence of most of a home, which they cannot bring about.
A member is behind for at most 10 minutes, and a newcomer only for a source that has more than a datagram carries. A source must give something within 20 seconds or be too busy to, so the member reads one of the records that it says it owes. It may then pause for 3 minutes. A member that has begun to sign does not stop again. A holder deals each copy to one member, so being behind ends with one more comparison with all neighbours.

Three details keep the count honest.

- **The disk has who is owing.** Such a holder may be silent at the next start, and one liar would then end the doubt.
- **On hearing that a member has lost its disk, the member compares again** with those who were away, unless one is settled. A record may have moved between two comparisons.
- **A proven edit has no time limit.** If a holder has given a signed edit that the member had missed, and nobody stayed, the member stays behind on that owner's earlier records until the holder is heard out or lapses. Only an owner can sign an edit, so a liar keeps only its own records in doubt for good.

## Members who have lapsed

In a club whose members keep different hours, the evening's may have come on, saved records and lapsed again, all while the morning's were off. No list shows that. So a member remembers its lapsed neighbours on disk, until it has run for `max_lifetime` without meeting them.

After an absence of over 12 minutes, those who are still missing leave a doubt.

| Missing | Doubt | Because |
|---|---|---|
| 8, counting those who are unheard or have forgotten | Its records may be old | They can have saved anything |
| The same, but one member says that it speaks for that time | It may lack records | That may be the last survivor, or a liar |
| Fewer | It may lack records | They can have saved something only with newcomers or liars |

The doubt is on disk, and ends when any of these holds:

- It has heard them all out. One that has answered for 32 minutes without that counts as a liar.
- The operator has said that they are [gone for good](../../docs/guides/bootstrap.md#members-who-have-left).
- A credible testimony of members who are heard out says that they have no doubt.
- Some member has been on without a break for `max_lifetime`, so that all which was saved before has expired. Members pass on since when that has been so, and that takes a credible testimony too.

A newcomer does not know who has lapsed, and nor may a member that was away for long. Such a member shares the doubt if most of its neighbours have it, not counting other newcomers. A quarter of those whom it knows is then no credible testimony. It marks its own warning as hearsay, or members would keep each other in doubt. Only a newcomer that never missed anyone does not. A member that does not know when it left counts only those who had lapsed by its return.

A member that ran all night and heard nobody cannot tell that its line was up. But it may as well be a last survivor, whose records have to be returned. So it, and those who hear it out, only may lack records. If it misses under 8 it has no doubt, or a server would have one every morning.

As a reader, a member with this doubt says "not found" only on the word of 8 replicas, or of up to 16 if it takes so many to pass the second test.

## Records that stay settled

A doubt is about versions from before the return. So a key is settled all the same, with a cursor, if each of its live records was signed since, or its owner is a member that has been heard out on its own disk. Each renewal thus settles a record.

## While it catches up

Until its first comparisons have ended, a member counts for nothing. It shows a key's only record at once, since records verify themselves, and corrects any older version that a reader names. If only such members have the record, it is unconfirmed unless the rest of the home has no doubt.
