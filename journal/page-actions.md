# What the page can do, and a club that looks alive

## The problem

The page's only action was Find. With one reachable founder and ten members behind routers it said "Peers that you know 0", and every `provide` exited with 3.

## Sharing a file

| Option | |
|---|---|
| The user types a path, and the node reads it | A service cannot read the user's home, and anyone with the token could hash any file that the node can read. Not built |
| The browser hashes | Its own SHA-256 needs the whole file in memory, and is missing over plain HTTP from another device. Torrents would need a second parser. Not built |
| **The browser sends the bytes, and the node hashes them as they pass** | Chosen. The command and the page share one reader, `filekey` |

On busy cores, a folder of 250 small files was handed over in 0.4 s, and one of 10,000 in 36 s at idle priority. A file of 1 GiB took 10 s through `/v1/keys` and 4 s in the command, and left the node at 5 MB. The gap was not looked into.

A search among 100,000 names showed its result 0.4 to 0.5 s after the last key was pressed, of which 0.2 s is a deliberate pause. That is one pass over all keys, so there is no index.

## Who is connected

A peer behind a router is on no list, but it sends heartbeats to its 8 witnesses. In a club that is too small to save, every reachable node is everyone's witness, so it only has to count. A member behind a router cannot, and says "at least".
Telling it would have taken a new message.

## The cap

A cap from the page has to outlast a restart, and a service has its old one in a file that the node may not write. So the node stores the new cap with the one that it replaced, and drops it when the configured one changes.

## What the screenshots showed

The page did not look for itself in a small club, since it waited for a saved record. And a withheld program took a minute to appear, since it changes none of the counts by which the page refreshed its lists. The tests had passed with both.
