# X2: a small network under an upload cap stayed jammed after an outage

**Found by** the soak, and then by a model that tested overload on real processes.

**How it showed.** When 48 of 60 members with the least cap had left, the other 12 stayed at their caps. Lookups failed for minutes, and renewed records expired.

**Cause.** Failure raised the load in three ways.

- A lookup that heard too little drew 20 or 40 more controls in each round. In a small network those were the members who had just had no room.
- Each dead member was tried every 5 s, directly and through two relays, whatever the cap and however many they were.
- A publisher forgot whom it had waited out after a minute, and then sent each of the dead a dozen copies over 22 s again.

**Fix.** A member counts as a control once, and without a further request if it has been asked the question (`lookup/controls.go`). Tries at the long gone share one budget (`routing/gone.go`).
A publisher goes by the same record of who is gone as a reader, and sends each of those one copy. If any of them answers, all are asked as usual.

**Cost.** Beyond the budget, a reader may go 30 s without asking a member that has come back, where it was 5 s.

**Tests.** `TestSurvivorsUnderTheLeastCapRenewAndFindTheirRecords` in `internal/dht`, in which 49 of 420 lookups failed before, and `TestAControlCountsOnce` in `lookup`.

## Where the bytes still went

Seven of the ten soak seeds went on failing. Each datagram of those runs was then traced to the function that had asked for it. All figures here are simulated.

| Traffic | Share of all bytes | Why no budget held it | Now |
|---|---|---|---|
| Requests through relays | 22% in 1090201, 68% in 1090130 | Each dead member had ten free rounds, and a free try every 30 s. A lying relay's empty answer began the ten again | Two free rounds, and then gaps that grow until the tries fit the budget. An answer earns further requests only through the relay that brought it, for two members a lookup |
| Questions to the dead | 80% in 1070014 | A lookup whose first round found nobody took its own link for down, and left the budget | That takes 3 s without any reply to the peer |
| Whole lists from controls | 19% in 1090201 | Each new control was asked for 1.2 kB | A peer with a complete list asks for samples |
| Questions to members who had answered | 35% among 12 survivors of 60 | Each round asked all who were no replicas | One that has caught up and shown all is asked in every third round |

The window also took a prompt "busy" for a queue. That fell on newcomers, whom full members turn away first. Their windows stayed at the least, and since silence then counts for nothing, they never learned who was dead.

`TestALookupAmongTheDeadSoonCostsLittleMoreThanBefore` has the three kinds of survivors. A lookup that sent 7 kB in calm sent 43 kB among 12 of them, and over 150 kB among two, or beside lying relays. It now sends under 12.4 kB in each case.

**Cost.** A holder that is blocked from a reader, and that its first four relays all missed, is tried again only as the budget allows.

**What failed.**

- Letting two lookups begin at once under a full cap starved the joining of peers that had just restarted. They stayed on islands, and 44 of 600 lookups in `TestMembersWhoAllHaveMuchToCatchUpOnDoNotWaitForEachOther` were denied.
- Half of the cap for a peer's own repair took 1090203 from about 10 `lost` to about 25.
- Serving newcomers like regulars under a full cap took 1100046 from 62% to 51%, since every reader then hears a part of its home.
- Asking busy members through relays only while few others answer let newcomers deny a key beside its one busy holder.
- A budget that went to the closest members first never reached a blocked holder whose first relays had been busy.
- Unpadded questions under a full cap made no difference.
