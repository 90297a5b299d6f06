# Watching a key

These were the rules in full at 1b7f746a. [The design page](../../docs/watching.md) is the one that is kept up to date.

A watch shows a key's first page, and then shows it again whenever a record on it is added, changed, withdrawn or expires. That usually takes under two seconds, also behind a NAT.
[design.md](README.md) defines the words.

| | Waits for a provider | Follows every change |
|---|---|---|
| Command | `lanternway find --wait WHAT` | |
| HTTP | | `?watch=true` on `/v1/providers/{key}`, `/v1/peers/{peer key}` and `/v1/pointers/{peer key}/{label}` |
| Go | | `Node.Watch`, `WatchContent`, `WatchPeer` and `WatchPointer` |

```sh
curl -N "http://127.0.0.1:7400/v1/providers/$HASH?watch=true"
```

The answer is NDJSON, and lasts until the caller hangs up. Each line is a settled page, whose `records` are empty while there are none. A pointer's line is its value, or a problem with status 404 while it has none.
A problem with status 504 says that lookups are failing, and comes a little over a minute after the node is cut off at the latest, or later if it has [many watches](#how-it-works). It also comes while the node cannot write to its disk. It has the [unconfirmed records](../../docs/unconfirmed.md), and comes again whenever those change. The watch goes on, and its next page is sent whether it has changed or not.
As in any lookup, only an empty `next` says that there are no more providers. If a page is short and has a `next`, part of its lookup has failed, and the watch tries again by itself.

A watch takes no cursor, and no limit above 20. That an owner goes online or offline is not a change, and `find --wait` ends at the first provider even if that is offline.
Watches end with the node's process. A light client gets no notices, and looks the key up about every 30 s instead.

## How it works

*Invariant: a watch shows only what an ordinary lookup has returned, and looks again unless holders keep confirming that.* So every [promise](../../docs/promises.md) holds for it, and all the rest only decides when to look.

The watch keeps the pages that its lookups have read. That is the first, and any later ones from which others have taken the places of blocked owners. It also looks again when a record on one of them expires.

**Probes.** The watcher asks two other holders, drawn afresh each time, for the versions on each page. If a holder does not list one of the page's owners, it is asked about that owner by name.
The page stands if one holder has all of its versions, and neither has one that would change it. Silence and refusals confirm nothing. If three draws in a row do not confirm the page, the watch looks again, whatever those holders have said before.
Some pages cannot be confirmed: the key is [under attack](crowds.md), its holders are unsure or mostly silent, or such a lookup has just changed nothing. Those are probed as ever, and also looked up in full as far as the node's 1 kB a second allows. That is at every probe of a single watch, and about once in 100 s for all of many.
Watches whose lookups have failed, or have heard too few holders, take turns within that budget. Each that recovers lets two more look at once.

A watch is probed about every 40 s, if the node's budget allows. That is 600 bytes a second, sent and received, for all its watches together, so each of 1,000 is probed every 15 to 50 minutes, depending on how full their pages are.

**Tokens.** The rest only makes a lookup come sooner. The watcher's lookups and probes leave a token with each holder that they ask, which lasts for 12 hours. That takes no packet of its own, and no change can fall between the answer and the token. Each holder gets another token, so none can speak for another.

**Notices.** A holder that takes a version which may change the watcher's pages sends the token back in a notice, by two ways. The watcher's router would not let it in, so each goes to a member of the watcher's zone, and from there through one of the watcher's
[witnesses](online.md), to whom its heartbeats keep a path open. That also reaches a watcher whose address has changed. The first notice of a version that the watcher lacks causes a lookup, which asks the holders even if the key has caches, and the others are ignored.

## Many watchers of one key

A holder keeps 256 tokens for one key. It tells 20 of those watchers at once and then 40 a second, in the same order as the other holders, so the key does not turn [hot](caches.md).
Any further watchers learn of a change from their probes, and so are spread over 40 s. They read from the key's caches, whose pages are up to 30 s old, so some need a second probe.

## What an attacker can do

| It tries to | What happens |
|---|---|
| keep a change from a watcher, as a holder or on a notice's way | One honest holder with one honest way is enough. Failing that, the next probe of an honest holder shows it. |
| have a watcher look in vain | A holder whose hint has led to nothing is next heeded 2 s after the last lookup, then 1 minute, 30 minutes and 12 hours. After a burst of 30, all of a node's watches together waste one lookup in 80 s. Four holders who have never been wrong are heeded all the same, so four liars buy one lookup. Liars can also dispute probes: if a fifth of the holders do, about one probe in 20 ends in a lookup. |
| discredit the honest holders, with records that are gone before they are looked up | A holder's word on the page's own owners is judged apart, and still heeded at once. A new provider then shows at the next probe. |
| keep a watcher busy with real changes | After a burst of 100, a watch looks once in 5 s. |
| fill a holder with tokens | It keeps 16,384, and only from IDs with work. A new one pushes out one of four drawn at random, that of the watcher who has the most. A watcher who has lost its token still has its probes. |
| aim notices at a victim | One datagram causes at most one more. It goes to a listed member, or to the address from which the watcher's own heartbeat came. A token is used three times at most. |

Holders learn who watches a key, as they learn who reads it. A notice does not name the key, but it does name the version.

[The journal](../watching.md) has the figures and the designs that lost, and [protocol/lookup.md](../../docs/protocol/lookup.md#watches) the bytes.
