# Raising the difficulty: more work for the same key

## The problem
The difficulty was hashed into the network's ID, which every packet, record and point is bound to. A community that was attacked
could make fake members dearer only by founding another network, with new keys and no records. We learned that by editing the file as a
founder would: the old data folder was refused, and newcomers were told to check their firewall.

There is no server, so a new file spreads by hand, over weeks, and some members never get it. The key is the puzzle's nonce, so a raise of two bits
makes three keys in four too weak. A key owns records, other peers keep its highest numbers, and network files name it.

## Options
| | For | Against |
|---|---|---|
| Weak members mint a new key | No change to the wire | They lose their key, or need one for owning and one for serving. Every bootstrap line goes out of date |
| Weak members become clients | Simplest | A raise of two bits removes three quarters of the holders, for good |
| A nonce in the middle bits of the position | No change to the wire, and chosen positions get dearer too | Every member moves, away from the records that it holds. One key can have many positions |
| **A stamp: a nonce for the same key, at the same position** | Nothing moves, and nothing is lost | 6 bytes in an announcement, 7 in a reply, and a second hash for each stranger |

The file keeps `difficulty` as it was founded, so the ID of every older network stands, and gains a list of raises, each with a date.
A network that was never raised sends the same bytes as before. Its lists are 6 bytes longer for each member.

**Only members pay.** If owners had to, the records of those who have left would turn invalid on the date, although they were saved. So a weak key
can always publish and look up. The price of that is that a raise does not make spam dearer.

**A date, and not at once.** The first member with the new file would otherwise list only itself. An announcement is judged by the difficulty at the end
of its chain of renewals, which is half a day later. So weak members lapse one by one before the date, and repair sees only slow churn.

**Replies carry the stamp too.** Our first plan checked only announcements. But a lister's contacts are not announcements, so one liar could still
have named old, cheap IDs as holders. A stamp in each contact would have cut a Found from 24 contacts to 21.

**The others are told, and nothing more.** A reply says what its sender's file asks. When polls that ask more than ours lead the others by 16, the status says
so. We did not let that start the work by itself, or let a founder's key sign raises: either gives someone the power to keep every node minting.

## What was tried
Simulated, with real cryptography: 60 members, of which 20 got the new file and 40 never did. An owner had saved 50 records and left. After the date, a member
of each kind saved 50 more, and a member of each kind looked up all 150. One run each, with a round trip of 40 ms.

| Notice | Found | Mean wait with the new file | With the old |
|---|---|---|---|
| 13 hours | 300 of 300 | 45 ms | 45 ms |
| none, measured 10 minutes on | 300 of 300 | 630 to 680 ms | 120 to 180 ms |

Without notice the weak members are still listed, and count as silent until their chains end. `TestARaiseLosesNoRecordAndShutsOutNoOwner` keeps a smaller
form of the first row, and `TestUpgradingFromTheLastRelease` raises a network of real processes that 4aabb97 founded.

## What is left
- A position is still ground at the founding price. An attacker pays the raised one only for the IDs that it keeps.
- If only a share *f* of the members have the new file by the date, a record from one of the others misses all of them with a chance of (1 − *f*)²⁴.
  That is 6 in 100 million at a half, and 8% at a tenth. While *f* is under a half, nobody is told either, and those who have the file see the others as offline. So set a distant date.
- A node is down while it adds the work, which takes as long as a mint.
- No scenario of the lab has a raise, so nothing is measured at full size or under attack.
