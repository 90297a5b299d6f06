# The calls beside 48d5d43a

The aim was that no row of `make bench-calls` is dearer than at 48d5d43a. **It is missed.** Each build had three runs in turn among 50 real nodes, on a virtual machine of 32 cores whose host took much time in one run of each.
The figures are medians of the CPU that all nodes and the command spend on one call, in ms, with the worst run in brackets.

| Call | 48d5d43a | 1b7f746a | 48d5d43a, in a second benchmark | 6d605227 |
|---|---|---|---|---|
| HTTP: a publish | 13.2 (13.8) | 15.0 (21.2) | 13.4 (14.5) | 13.7 (22.3) |
| Its median wait | 164 (164) | 34 (63) | 164 (165) | 30 (70) |
| A new key | 3.8 (4.0) | 4.5 (5.9) | 4.0 (4.4) | 5.3 (8.6) |
| An absent key | 3.1 (3.5) | 3.9 (4.9) | 3.3 (3.6) | 4.2 (5.3) |
| The tracker: a new key | 27.3 (28.0) | 25.5 (33.3) | 25.1 (26.6) | 26.4 (27.8) |
| The command: `find` | 18.1 (18.7) | 21.4 (24.4) | 17.0 (19.0) | 23.1 (23.8) |
| An idle node's second | 2.1 (2.1) | 1.3 (1.9) | 2.0 (2.0) | 1.7 (1.7) |
| `make bench`: lookups for each CPU-second | | | 409 (269) | 314 (274) |

6d605227 took [a census for every page](sides.md#what-the-whole-suite-found), which has since been taken out.

The command spent 1.4 ms of each start on compiling the patterns of lists, by Go's trace of its initialization. They are now compiled when first used. That is in 6d605227, whose `find` was dearer all the same, by more than the census explains. That has not been traced.

## Without that census

The same benchmark, three runs of each in turn, with the nodes' folders in memory. Each cell has the three runs in their order.

| CPU for a call, ms | 48d5d43a | Protocol 4 as released |
|---|---|---|
| HTTP: a publish | 11.2, 11.3, 11.0 | 11.0, 10.8, 10.8 |
| Its median wait | 155, 155, 155 | 17, 16, 14 |
| A new key | 2.7, 3.1, 3.2 | **3.4, 3.5, 3.3** |
| An absent key | 2.1, 2.6, 2.9 | **3.7, 3.4, 3.5** |
| The router: an absent key | 3.2, 2.8, 3.0 | **4.3, 4.3, 4.3** |
| The tracker: a new key | 16.7, 24.4, 18.8 | 18.3, 16.7, 17.9 |
| The p99 wait there for a key with many owners | 214, 212, 235 | 26, 32, 29 |
| `find`, a new key | 15.0, 16.9, 17.7 | 18.1, 16.3, 16.8 |
| `find`, an absent key | 14.1, 15.4, 16.9 | **21.3, 20.4, 22.0** |
| `provide` | 59, 62, 49 | 42, 28, 31 |
| `provide`, a list | 3,143, 3,543, 3,290 | **3,573, 3,727, 3,588** |
| An idle node's second | 2.1, 1.8, 2.0 | 1.4, 1.0, 1.2 |
| `make bench`: lookups for each CPU-second | 424, 455, 490 | 423, 482, 438 |

So that census was the loss in `make bench`, and `find` of a new key is no longer dearer. An absent key still costs a third more, which is probably the census that an empty page needs.
The aim is still missed, by the rows in bold and by `provide` of a shared key, `find` of a list or of a shared key, and `withdraw`, whose medians are 7% to 14% dearer.
