# Sources in place of doubt

## The problem

One holder may have thousands of records that their homes lack: after a partition, in the morning, or when a network doubles. Until they have arrived, a home would give old versions or say "not found".

The answer at 29c9538 was *doubt*. A member that had heard of such a holder called itself unsure of nearly all its keys, and an empty lookup then timed out. That was right, and was also an outage and a weapon.

- With 46,800 records at each of 24 real members, a doubling made 331 lookups of keys without records time out, over two minutes. For 90 seconds all of them did.
- One outsider who stored 10 records a second on one honest member made a third of those lookups time out.
- It took about 1,000 lines, and 17 of its tests were expected to fail.

The flaw was that the member did the waiting. It could not tell which keys the holder had, so it doubted them all, while the holder could have said in one round trip.

## What was tried

Five tests of `internal/dht` have one surviving holder with 3,000 to 5,000 records, at the least upload cap. Each makes 601 lookups of saved keys, from a minute after the healing. In two of them readers ask for more than the holder's cap can carry.
All figures are simulated, and from one run. The rows from the third on have [the staged hand-over](bulk-repair.md), and records that cannot be packed, which is harder.

| Rule | Right | Old version | False "not found" | Timed out |
|---|---|---|---|---|
| Doubt, at 29c9538, as an earlier review measured it | 2,399 | 0 | 0 | 606 |
| No doubt, at 29c9538, likewise | 2,172 | 353 | 480 | 0 |
| `none`: the staged hand-over alone | 2,030 | 113 | 862 | 0 |
| `rings`: if most members have a source, ask the 96 beyond the home | 2,370 | 65 | 570 | 0 |
| `word`: ask the named sources once, and never wait | 2,421 | 16 | 568 | 0 |
| `start`: also time out on a source that members have needed since their own start | 2,389 | 22 | 594 | 0 |
| Also on one that is giving records, within a ration | 2,532 | 0 | 0 | 473 |
| **The same, and the holder serves only corrections first** (b3fc752) | **2,403** | **0** | **0** | **602** |

The four that lost are in 6ca4c5e, and run with `go test ./internal/dht -variant=word`. The seventh row is that commit without a variant. After a later change it gave 2 old versions, because reads of new keys took the room of corrections. The last row gives up 129 right answers to prevent that.
Of its 602 time-outs, 597 are in the two overloaded tests.

## Why a stranger can still cause a time-out

The aim was that nothing a stranger does ever makes a reader wait. `word` does that, and it is right as long as the holder can answer. It fails when the holder cannot, and then no rule has both properties. These two histories look alike to every member and reader:

1. An honest holder sends records to the home as fast as its cap allows, and has no room to answer this reader. It has the key.
2. A liar sends an accomplice's records to the home, and ignores this reader. Nobody has the key.

The first needs a time-out, and the second "not found". A wrong answer is the worse fault, so the time-out stays, and is rationed. What has changed is who can cause it.
It now takes a listed member that keeps delivering and is itself unheard. An honest holder that answers causes none, whatever an outsider has stored on it. A mere word causes none among settled members, and a minute's worth among newcomers.
When the ration is used up, readers still ask the holder. Before, members then denied its records outright.

At first there was one ration for all sources, and [a second reader](test-changes/check.md) showed that one liar could use it up. Since fa038ff each source has its own too, and takes only half of the shared one, so it takes two liars.
The same commit has newcomers wait for a holder that has listed records and given none yet. A liar gains nothing by that, since it could always give one.

What is still worse than before: members no longer know which versions a holder has, so a settled home says "not found" for them if the holder has been silent for three minutes, or has never given most of them a record.

## Not built

A member could fetch a Bloom filter of the keys that a source owes, and need the source only for those. A liar would then have to name its keys in advance. At 12 bits a key and 28 members it is 42 bytes a record through the holder's uplink, against about 160 to hand the record over.
It would also be missing just when the holder is overloaded. It is the next thing to try if the ration proves too generous.

## Wrong guesses

- **That a fast hand-over would make time-outs needless.** It does when records can be packed. With 430-byte records and 45 useful reads a second at the least cap, about 190 of 601 lookups were still denied.
- **That a member should name whoever has given it most.** Returning members mostly copy from each other, so only 5 to 9 of 23 named the holder. Sources that have *listed* what the member lacks now come first, and then those that are busy.
- **That only replicas need be counted.** The first member to serve may not have heard of the holder, while all who are still catching up have.
- **That an answer means that a source has been heard.** A first question has room for a list and one short record. A holder that listed a long one, and was then too busy to send it, passed for heard.
- **That a silent source should simply stay needed.** Newcomers then timed out for ten minutes after a holder had left with its work done. A call now returns 8 owed versions, which show whether it is missed.
- **That a holder's own records count.** An owner whose line was down has records that nobody saved.
- Calling on bootstrap peers at their given address, before they are listed, ended the old versions in the first six seconds after members return: 27 wrong of 91 became 0.

## On real processes, and in the scenarios

- The doubling above had 1 time-out in 1,721 lookups at b3fc752, and no wrong answer. A run on starved cores, with nodes waiting to run half of the time, had many time-outs and no wrong answer either.
- The outsider's drip causes no time-outs beyond the script's 1%. After 20 of 32 members return to one holder, every lookup is right from the second minute on. Both were run at cc39dd4.
- At b3fc752 `bad-night` meets all its bounds. `long-partition` has no violation, and misses success and p99 as it did before, with 134 false not-founds against 142, all while it is cut in two. `doubling`, cut to 600 nodes, has no violation and 99.97% success, against 99.96% at 29c9538. Its p99 has risen from 2,286 ms to 3,087, most likely through the 3 seconds that a reader gives a needed source.

## What stays of doubt

A member is still unsure of keys that it has taken over from a silent home, and a founder that has lost its store is still unsure of all. Both go by what the member has seen itself. A doubled list no longer makes it unsure.
