# Looking up a list

## The problem

A script that asked for 64 keys at once at the default cap had 526 of 600 refused as busy. One key at a time works, but leaves an uncapped node idle.

## Design

A list is today's single lookups behind a limit that all lists of a node share. A lookup that is refused as busy is tried again for 30 s. A worker gives
up its turn before it waits for the reader, so a stalled reader holds up nobody else, and an answer that has waited is checked again for expiry and newer versions.

An adaptive window was not built. At the default cap the rate is set by the cap whatever the window, so the window only decides how long other callers wait.

## Measured

30 real nodes on two cores, with a 100 ms round trip and no liars. A quarter of the keys were saved, and every answer was checked. Each figure is from one run of
`lanternway find - --json --no-check`, at 0665ab0 and with the smaller window. A single `GET` ran beside the list, about once a second.

| Reader | Window | Keys a second | Single lookups beside it: median, and refused |
|---|---|---|---|
| Uncapped, 6,000 keys | 64 | 552 and 499 | 0.12 s, none |
| Default cap, 600 keys | 16 | 7.4 | 2.2 s, 1 of 28 |
| The same, a third of the members killed after 5 s | 16 | 7.4 | 2.1 s, 4 of 30 |
| Default cap, 600 keys | **8** | 7.2 | 1.1 s, none of 40 |
| The same, a third killed | **8** | 7.2 | 1.1 s, none of 40 |

No key of any list timed out or had a wrong status. The first guess, 16, came from the 6 kB that a lookup sends. The cap charges about twice that, so 16 was two seconds of
work, and other callers were refused.

The capped rate is no better than a loop of single calls. It will rise only when the keys of one region share their requests.

## Whose clock

A line can also wait in the socket, so the client checks expiry once more, as it does for a single lookup. That check first went by the client's own clock. On a machine
that is a day fast, and whose node has `--clock-offset`, it would have dropped every record. A lookup's response now has the node's time in `Lanternway-Time`, and the client
goes by that if it is not between the sending and the answer.

## 64 digits in a list

`find` of 64 typed digits also tries them as a version 2 info hash. A list does not, since lists of file hashes are mostly absent and would cost nearly twice as much.
