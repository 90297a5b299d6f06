# The rules in full

The design pages once transcribed every rule with its thresholds, in 37,000 words. A reader could not tell the four promises
from the dozens of added invariants, and each change to the code outdated a paragraph. [The design](../../docs/design.md) now
gives only invariants and reasons, and the thresholds are explained beside their constants.

This folder keeps the long pages as they last stood, for the reasons of the minor rules and the full derivations. They are
not updated, so where one differs from the code, the code is right.

## Their words

| Word | Meaning |
|---|---|
| Sybil | One of many peers that a single attacker runs. |
| position | A peer's point. It comes out of the proof of work, so nobody can choose it cheaply. |
| member | A peer that strangers can reach, and that has announced so. Other peers are clients, and hold nothing. |
| announcement | A member's signed position and addresses. It **lapses** unless the member renews it. |
| link | A network's settings, a few of its members and its size, on one line. A newcomer joins with it. |
| founder | A member that the network's file names as a bootstrap peer. |
| zone | The members whose positions begin with the same bits: 4,000 to 10,000 of them, or a whole small network. |
| column | The members whose positions end in the same bits. It crosses every zone, and has 28 to 63 members in each. |
| radius | The distance from a point within which 24 members are expected. |
| home | All members within the radius of a key, and at least the closest 24. |
| replica | A member of a home that has caught up with its neighbours. |
| lister | A member that is asked who is in a home. No lister influences another, as with S/Kademlia's disjoint paths. |
| poll | A ping to a member that was drawn at random. Peers measure the network by these. |
| known liar | A peer whose own authenticated reply held a forgery. |
| witness | One of the members near a peer's position, to whom the peer sends signed **heartbeats** to show that it is [online](online.md). |
| bridge | A member that passes a request on to a holder whom the reader cannot reach. |
| patience | How long a peer is given to answer: 2.5 times the median round trip, between 0.3 and 1 s. |
| quorum | 13 replicas, a majority of a home. |
| crowd | So many members in one home that it can be proved to be no accident. |
| capacity | How many owners of one key a home can be trusted with. It falls as the home gets denser. |
| salted home | A further home for a key, at a point hashed from the key and a number, the salt. |
| high-water mark | The highest sequence number that a client has seen for a key and owner. |
