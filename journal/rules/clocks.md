# Clocks

These were the rules in full at 1b7f746a. [The design page](../../docs/design/clocks.md) is the one that is kept up to date.

*Invariant: a wrong clock may hide a record while it is wrong. It destroys nothing, and spoils no key.*

Records expire by the wall clock, and home machines often have the wrong time. A peer uses three times, for three jobs.

| Job | Time | In the code |
|---|---|---|
| Hiding what has expired | The local clock | `Env.Now` |
| Erasing copies, marks and lapsed members | The time that the peer has itself seen pass | `Env.Outlived`, `Env.ProvenNow` |
| Dating records and heartbeats | The local clock, corrected by other peers' | `Env.AgreedNow` |

A lifetime is counted from the later of the local and the corrected time, so a slow clock does not shorten it. Renewals fall due by that time too.

## Erasing

**A peer erases something only when it has run for as long as that had left.** It cannot tell three days without power from a clock that has
jumped three days ahead, and the peers that it asks may share the error. Its monotonic clock needs nobody's word.

The peer keeps its total running time on disk. Every five minutes in which it hears from others, and after each start or jump, it notes what its clock
reads at that running time. If the clock read T, and the peer has run for D since, then T+D has surely come. Any one note may be from a fast clock. So a copy is erased only once it has expired
by each note that the peer may have taken while it held that copy. The notes are one entry of under 800 bytes, so copies and marks need no field for this.
A clock by which no peer would talk to us is never noted, so a machine that boots in 1970 holds up nothing.

The cost is room. A node that runs for 8 hours a day keeps a copy, hidden, for up to three times its lifetime. A folder of an earlier release has no notes, so each
of its copies is kept for one whole lifetime.

**There is one exception.** If a store has turned a record away for lack of room in the last hour, it erases by the clock alone, provided that the clock is agreed
and the network is not *depleted*. Otherwise a full node that was off for days would refuse live records for the sake of dead ones. Marks never go early.

A network is **depleted** while it has under two fifths of its usual members, who may then all be Sybils. The usual number follows a rise at once and a fall over days.
It is given up once the peer has run so for longer than any record lives, in all its lives.

## Signing

Peers refuse requests that are dated more than 10 minutes from their own clocks. So members who share a larger error could form a network of their own, and
call records saved that nobody else can find. To prevent that, a clock is in one of three states.

| State | When | What the peer does |
|---|---|---|
| Unchecked | After a start, a pause of 5 seconds or a jump | It waits before it signs a record |
| Agreed | 16 replies to its polls have shown its time, or after 6 seconds any peer has | It signs |
| Off | A head count has gone against it | It signs no record. While its polls are answered it also gives no receipt and settles no lookup, since whoever serves it shares its error or lies |

**A head count starts when a remembered peer refuses the clock.** By a clock that is hours fast, all members with the right time have lapsed, and the polls draw only those who
share the error. So the count draws up to 256 from all whom the peer remembers, live or lapsed, and gives each one vote. Up to three callers count too, since the other half of a small community may be clients.

- It pings 32 at a time, and weighs the votes only when all of those have had their time, since liars answer first.
- It ends when the lead is more than the unheard could undo, or three standard deviations. Otherwise it pings the unheard again, until three passes bring no vote or it has sent 512 pings.
- A tie goes to the peer's own clock. The clock is unchecked during the first count, and keeps its state during later ones.
- A vote stands for 10 minutes. A peer that is off counts again after 10 seconds or more, and one that has clearly won ignores refusals for 5 minutes.
- There is no count while the polls agree with the clock and the live members are over 24 and outnumber the lapsed. So a few liars cost a healthy network nothing.

**The agreed time** is the local time less the median offset of the last 31 members who were polled, each taken at the middle of its round trip. An offset within
that round trip counts as none. A member has one vote however often it answers, and those who call for a correction must be two fifths of all who were asked, and of 16 members or all that there are. Otherwise the last correction stands.
So liars who are all that a node hears prolong none of its records. Liars who are most of the members can shift its time by up to 10 minutes, and liars who are most of those that answer can stop its signing.

## When every clock is wrong

Nobody can notice that, and the community goes on in its own time. A record that it saves is still valid once the clocks are put right, unless it would then be live for longer than `max_lifetime`.
The owner's next version takes a higher number, whatever the dates.

[The journal](../clocks.md) has the measurements and the designs that lost.
