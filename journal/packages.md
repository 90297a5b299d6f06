# Packages for clocks, delegated publishing and the threat model

**The problem.** A reader who looked for a mechanism did not find it under its name. The votes on clocks were methods of
`nat.Monitor`. An owner's side of delegated publishing was four files of `publish` that reached into its attempts and its
backlog. The share of Sybils was written down in `lookup`, `census` and `light`, and the share that is more than Sybils can
make up was a constant of `rpc`. The devnet and the lab had nine pieces of code that started a node and stopped it.

## What moved

| Package | From | What it needs of the rest |
|---|---|---|
| `threat` | `rpc`, `lookup`, `census`, `light`, `publish` | Nothing |
| `clocks` | `nat` | The time in each reply to a poll, and the polls that had none |
| `quorum` | `publish` | Only a `Write`, which is plain data |
| `consign` | `publish` | Items with five methods, and two functions |
| `host/child` | `devnet`, `fleet`, `testbed`, `onenode`, `announcer`, and four places in `benchmark` | A command and the name of a log |

`quorum` was not planned. Delegated publishing asks after each round whether a record would count as saved, so that rule has to
lie below it. Handing the rule down as functions would have hidden what the two ways of publishing share. `publish/lot.go`
stays where it was, since it chooses keys from the backlog and writes outcomes to the ledger.

The lab's namespaces are all made in `fleet/netns`, for a whole program or for one thread. `lab/audit` keeps its own code on
purpose. The Python harness in `lab/scripts` and the shell script `lab/peers/kubo-sweep` cannot call Go, and keep theirs too.

## How we know that nothing changed

One seed gives one simulated history, so a move must leave it the same, byte for byte. We built the lab with `-buildvcs=false`
and ran it outside the checkout, which keeps the commit out of a history's first line.

| Compared | Runs | Lines of history |
|---|---|---|
| After each move | `fast-clocks`, `restored` and `shifts` of the mutants; three libraries, two among Sybils and one of those with zones of 200; soak seeds 1, 5 and 2000002 | 22,964 |
| Before the first and after the last | Those, and `heirs`, `publishers`, `withdrawn`, two Sybil clusters, and soak seeds 4, 6, 1000000, 1000004, 2000000 and 2000001 | 103,070 |

All were the same. The first nine runs reach 98% of the statements of `clocks`, 87% of `consign`, 74% of `quorum` and all of
`threat`. They have no records that cross between IP versions, so that code rests on the tests of `internal/dht`.

## What did not work

**The core did not shrink.** Without tests it had 52,821 lines, and has about 160 more, for the new packages' headers and
interfaces. The aim was 44,000, and we looked for what could go with no change in behaviour:

| Search | Found in the core |
|---|---|
| Functions that no program reaches, and fields that none reads | A few accessors that tests or `lab/peers` use |
| Runs of five lines that stand twice | Lists of constants, errors and cases, alike only in shape |
| Functions that are the same but for names | Three helpers of under ten lines, each with a twin in another package |
| Code for old programs | Two optional fields of the wire protocol, which is frozen |

So the rest of the way means giving up mechanisms, and no tidying will get there.

**Migrations still leave traces.** They run when a store is opened, but the ledger's `Mixed` and `Inherited` are bits of the stored
format. An inherited lease must still end at the user's next word, and must not be extended. So `ledger`, `publish` and `lease`
name those bits outside their files called `migrate.go`. Removing them would change what an upgraded node publishes. The guesses
about an old store's lineage and absence are also still beside the code that restores those.

**A fifth is still a plain 5** in the integer arithmetic of `query/election.go`, and two fifths are `5*a > 2*b` in `routing` and
`consign`. Multiplying by a floating-point share there could round differently at the threshold.
