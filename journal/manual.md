# A manual that an outsider can follow

**The problem.** At 1b7f746a the design pages had 37,000 words, with the pages on caches, presence, watches, overload and busy nodes. They transcribed the
code's branches, with about 150 words of our own, and none followed one lookup from end to end. A third of the README was limits and known issues. The results
mixed three protocols with comparisons of old commits, under a mark for "the present protocol" that had gone out of date.

## Options

| Option | Outcome |
|---|---|
| Mend the unclear sentences | [Tried before](explained-back.md). It mended 21 places, and the pages went on growing, since each new rule added a sentence |
| Move each threshold and its reason into a comment | Hardly needed. The core's constants were read beside the pages, and nearly all have their reasons already |
| **Keep each invariant and its reason, and drop the mechanics** | Chosen. A page now changes only when an invariant does |
| Delete the long pages, and leave them to the history | Not chosen. The derivations and the reasons for minor rules are nowhere else, and the journal links to them. They are in [rules/](rules/README.md) |

The tables of attacks on presence, watches and introductions moved to the threat model, and the four derivations of chances became [one page](../docs/design/odds.md).

## What the comparison with the code showed

- The ledger's page spoke of three writers. The records have five.
- ARCHITECTURE.md said that a lookup passes down through the parts once and comes up once, and that `internal/dht` only wires them. `lookup` calls back through seven functions of its `Plan`, and
  the top package notices pauses and admits calls. It also lacked `delegate` and `light`.
- All but five of the commits in the results were of earlier protocols.
- The index had a page of the present core among those of the first.

## The tour's example

It is one session with a devnet of 50 at 1b7f746a: a publish, three replicas killed, an update, a lookup, and one replica started again. A devnet is one zone, so the
output shows no directory peer, and the text has to explain that step. Real output from several zones would need `make zones`, which takes 32 cores.

## Landing early

The short pages landed while the rules for absences, partitions and membership were still changing. Each of those changes then took a few paragraphs.
The design pages came to about 10,500 words, with the parts of three pages that are for users.

## What is left

The code, the protocol pages, the limits and the threat model still use the short names, such as *home* and *lister*. [ARCHITECTURE.md](../ARCHITECTURE.md#names-in-the-code) translates them.
