# Trying to break small communities

Somebody who had not built healing, `join`, `forget`, the health check or followed lists used them as a club would. The nodes were real processes at f417d497, each
home behind its own NAT in a network namespace. Readers looked up live, withdrawn and absent keys, pointers and `/healthz` every few seconds throughout.

## What was mended

| Fault | How it showed | Cure |
|---|---|---|
| **A founder that had been replaced gave old answers when it came back** | For 1.2 s after its start, it and a home that had been off settled on an old pointer, a withdrawn record, and "not found" for a new one. Simulated, that lasted up to 4 s, and also followed a pause or a cut line | It pings its own clients when it is back, and speaks for no key for 3 s while it lists nobody else |
| **A catalogue or an empty value lifted every block** | A follower took a file in the form of `sha256sum` for a list of owners, and `pointer set banned ""` for an empty one | Both are refused, and the last list stays |
| **A founder that had moved passed its health check** | With all the others cut off, it said "Nobody else is here", and `members` gave its dead address | `/healthz` fails, and the status says to send a new link |
| A new holder was told to check that it is online | Its status said "no member answers" while its clients were connected | That advice is given only to a node without clients |
| Blocking 10,000 owners took three minutes | Each was a request, a sort and a rewrite. A command that failed had blocked some | One request and one write. It takes 0.34 s |

### The founder that comes back

A member that knows of others waits for them after a start. This one has never known another, so it served at once, and met its successor only when a client happened to call.
With two members from the beginning, the same history had no wrong answer, which showed that this was a bug and no limit.

The wait uses the state in which a founder already hears out its first callers. It costs the only member 3 s after a start, and after 30 s in which it has heard nobody, if it remembers a client.
A client cannot cause the wait, except by being the first to call after such a silence.

The first version pinged at every start, and failed `TestTheOnlyMemberThatMovesCallsNoClientAndIsFoundThroughItsName`: [some firewalls](bugs/membership/moved-founder-called-its-client.md) keep out a moved member that calls first.
So one that starts at a new public address waits up to 25 s for a caller, and only then pings. A caller who knows of no successor ends that wait early. On real processes the same history then had no old answer.

Two things remain, and two members that know each other have them too. A founder whose own line is down settles on what it has, since that looks like a night on which all homes are off.
And after a short absence it gives the old versions while its successor is off, since those were never saved.

### Catalogues

A list may have a remark after each key, which is also the form of a catalogue.

| Option | Why not |
|---|---|
| Refuse remarks after two spaces | People write lists so, and `find` and `members` print them so |
| Refuse every key that is not on the curve | `block` takes any 64 digits, so one slip of a moderator's would stop all its later lists |
| **Refuse it if all lines have names in a catalogue's order, and one key is off the curve** | Chosen. A catalogue of n files still passes once in 2ⁿ, and an empty one always does |

### Blocks

The keys are now a sorted slice, so a write sorts and formats nothing anew. The figures are for 9,999 owners, on three busy cores with the folder in memory.

| How | Time |
|---|---|
| `block` or `unblock` with all of them, which is one `POST /v1/blocked` | 0.34 and 0.36 s |
| One `PUT` for each | 27 s |

Each `PUT` still rewrites the file, of at most 650 kB. Appending was not built: a power cut could leave half a line, and a node does not start on a damaged list.

## What is open

- **A successor that has been off for over half an hour** is in no list that a client passes on. The founder then says "not found" for what only that one has.
- **A pointer that was withdrawn since the loss** times out. A holder confirms only live versions, since a withdrawn provider says nothing of other providers.
- A founder that starts afresh with a new key is a new community. A home that joined it was told "not found" for a record that only the old founder had held, before anybody had run `forget`.
- The only member passes its health check while its own line is down, and after a restart at a new address, since its own lookups work and its clients may be off.
- A club of two does not heal until a third node calls on the open port. With a newcomer, it took 40 s.
- `forget` of a healthy node's own key prints "forgot" and does nothing. A client refused to forget a founder as "lately heard" 71 s after its death.
- After `forget`, the status goes on warning that most members have stopped answering, until the forgotten one has lapsed.

## What held

| Tried | Outcome |
|---|---|
| The founder is killed in clubs of 5 and 12 | Healed in 39 to 67 s. In the club of 12 the successor was killed too, and it healed again in 59 s |
| Withdrawals and pointer updates before, during and after the loss | No old version was settled while the founder was away |
| The founder comes back after `forget`, or after two losses | Apart from the first seconds, all had the latest versions. A record whose owner was off was found again |
| The founder moves twice | `join` worked within a second, and an open port in 6 s |
| `join` with an old, foreign, cut or altered link | Exit 3 for the old one, and 2 for the others. A restart on the old link kept the new address |
| A link in angle brackets or curly quotes, wrapped, or inside a sentence | It joins. A wrapped link needs quotes in the shell |
| Lists with CRLF, CR, a byte-order mark, UTF-16, Latin-1, capitals, bullets, CSV or JSON, and the output of `find`, `members` and `block` | Each was read in full |
| HTML, zero bytes, a cut key, a bare heading, a hash that nobody provides, a withdrawn pointer, a restart | The last list stayed in force |
| Six `join`s at a node with three shards under load | All 9,005 lookups were right |
| `invite` on a machine with two IPv4 addresses, IPv6, Docker and a VPN's | It named only the public ones, and dropped one that was removed within 2 s |
| `/healthz` when the only member's line goes down | A client's failed within 4 s. In the first seconds of a loss, others gave 200 while their first lookups were still timing out |

## The vault's way past a bad sector

`TestPowerCutsBesideBadSectorsLoseNoCopyAndBringNoneBack` has up to four bad sectors, updates and ends, on a simulated disk. A cut keeps any part of a sync's entries, or all of them and some of its deletions.
On 4,000 seeds of a first mix of those steps, and on the 200 that it keeps, no confirmed copy was lost, and none came back. It fails at once if voids are ignored at a start.
It does not notice if voids are written without waiting for the earlier writes, so it shows nothing about that wait.
