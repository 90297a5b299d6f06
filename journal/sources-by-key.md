# Sources for a key, and sweeps that end

## The problem

[Sources](sources.md) were meant for the rare holder who has what a whole home lacks. Three measurements at 92c0386 said that they were not rare.

- With members restarting under load, [17% of lookups of absent keys](histories-protocol-3.md) failed or took over 5 s, against 6.5% at 29c9538.
- A minute after the rush of `opening-day`, a lookup took 71 to 78 packets, against 51.
- In the calm minutes of `bad-night`, simulated at half its size, it took 61 packets and 18.1 kB, against 49 and 11.9.

The lead was the reader's rule. It adds up members who need *different* sources, and the plan was to count each source by itself.
I first had every member print its sources. Under that load, most had from 5 to over 15 at all times, and nearly all of those were honest.

Publishers also store on the members just beyond a home, and a restart makes a holder forget who has acknowledged its strays. So in a busy network nearly every holder owes somebody a few copies.
It said so with one bit, and was then named for **every** key. Of 20 such sources some are always blocked or busy.

## Options

| Option | Verdict |
|---|---|
| Count the need for each source by itself | Not built. Suppose that 8 overloaded signers are left, and each newcomer names 3. No source is then needed by most, and a saved record is "not found". It would also save no packet. |
| Ask again every source that anyone needs | Not built. It adds requests just when the sources are at their caps. |
| Drop a source if the member has the 8 versions that it lists | Not built. A sample of 8 misses 300 updates among 5,000 strays more often than not. |
| Keep acknowledgements on disk | Not built. It costs up to 8 writes for each stray, and does nothing for new ones. |
| **A Bloom filter of the owed points, in the reply to each call** | Built, in 87b00a93. |

The earlier page rejected a filter, at 12 bits for each key. This one has 64 bytes whatever it holds. It is sharp for a holder who owes a few dozen keys, which is the common case.
For one who owes thousands it is full, and says what the single bit said. A liar can send a full one, and gets what it had before. The reader's rule has not changed.

A filter goes out of date when its holder gets more strays. So an offer of a point that it does not pass makes the member forget it, and call again within a second.

## Sweeps took minutes

The filter cured the time-outs and not the packets. After a power cut every holder really does owe all its strays again, and a trace showed that each gained one acknowledgement in 15 to 30 seconds.

- A sweep's first two offers went to silent members, in case a partition had ended. They took most of a small sweep's strays with them, and each of the three stages then waited 3 s.
- A summary that differed at a member who was pulling put the next sweep off until the next tick. With a few updates a second, some member is always pulling.

Since aaa8730e a silent member is sent one listing on the side, and an offer waits as long as a comparison does. A small parcel is listed at once, if the courier has not used up its share of the uplink.
Without that condition, an outsider's records spread a quarter more slowly at the least cap, and a test failed.

## What each change gained

The first table is real: 45 honest members and 11 liars under [that load](histories-protocol-3.md), on five shared cores. The faults were emptied disks, starving, throttling and starving again. Each row is one run of eight minutes.
They have fewer faults than the runs that gave 17%, so only these rows compare with each other.

| Failed or took over 5 s | Absent keys | Absent keys, during the outage | Live keys |
|---|---|---|---|
| Before | 9.5% of 1,749 | 89% of 83 | 8.1% of 7,164 |
| With the filter | 5.2% of 1,817 | 12% of 108 | 6.1% of 7,934 |

The second is simulated. 200 peers are joined by half as many again, and then half of them lose power for 20 s. It gives the packets of a lookup, so long after they are back.

| | 20 s | 50 s | 100 s |
|---|---|---|---|
| 29c9538, which has no sources | 47 | 46 | 48 |
| With the filter | 64 | 61 | 56 |
| And silent members on the side | 59 | 53 | 48 |
| **And small parcels at once** | **52** | **46** | **48** |

## A holder was crowded out by its own pupils

A member names three sources: two by merit, and one by lot. Merit was the number of records given. A sole holder deals each copy to one member, those pass it on, and soon several of them have given more than it has.
On one throw of the dice, only 7 to 13 of 23 members named it. It was busy, and 3 lookups of 5 returned an old version.

Since 72a1a8b9 the second place goes to the needed source that offered first. On the same dice all 23 name it. A liar can be first too, but it still takes two liars to fill both places.

## Wrong guesses

- **That the 3 s waits after a mass failure were for sources.** `doubling` at 600 peers has a p99 of 3,085 ms, against 1,877 at 29c9538. Its slow lookups need no source that they have not heard.
  They wait for a hollow home's silent members, who may have slow lines. So do those of `mass-failure`.
- **That `long-partition` had got worse.** All its 160 failures fall within the two hours in which the network is cut in two, as at 29c9538.
- **That the filter should pass every stray with under 8 acknowledgements.** That kept it nearly full until the sweeps were over. It now leaves out those with 4 or more, which is one more than ends the debt.
