# Staying behind key by key

## The problem

[Lagging](lagging.md) is a state of the whole member, so a timer has to end it. It ended after 3 minutes for readers, or as soon as the one good holder fell silent.
On real processes, nine members came back on old disks, and the tenth was paused while it gave them its updates. From the second minute on, 19 to 24 of every 32 lookups gave the old version. After one more restart, 5 to 9 more said "not found". Nobody lied.

## The options

| Rule | Verdict |
|---|---|
| Lag for as long as the holder has more | Built earlier. One liar that feeds a home then hides all its records |
| Pull a key from the holder when a reader asks for it | Not built. A relay makes that request already, and a paused holder answers neither |
| Let each record that comes buy more time | Not built. Any liar can sign one record a second |
| Doubt all keys once the holder has replaced some of the member's copies | Not built. A liar can store those beforehand |
| **Doubt the records of the owners whose missed edits have come** | Chosen |

An owner's signature is the only evidence here that a liar cannot make up, so it is the only one that can be believed without a limit in time. It says nothing of keys that the member has never seen. For those, a silent holder is waited for until it lapses, which is when readers take it for gone too.
[One rule for absences](absence.md) has since replaced this.

## What it took

These are simulated, with 10, 21 and 54 members on old or empty disks at the least cap, and the holder cut off after 3, 8 or 15 s.

| Change | Cases with a wrong answer, of 18 |
|---|---|
| Only records that the holder has given to this member count | 11 |
| A listed version that is still lacking counts too, and so do edits that others pass on once the holder is silent | 5, all on old disks |

My wrong guess was that each member soon gets a record from the holder. It deals each copy to one member, and in one case 20 of 27 had had none after 15 s. In four of the five cases that were left, six or more of the home had had no update from anyone. In the fifth, those who pass records on had pushed the holder out of the three sources that an answer names, so one that lacks nothing itself now comes first.

A first draft doubted a key if any of its records was outdated. A liar could then have hidden any key behind one record of its own.

## The price

If the holder never comes back, that owner's records from before its latest missed edit time out until they are renewed or the holder has lapsed, which takes 20 to 32 minutes. So do keys without records. Before, both were answered, wrongly for the keys that had changed.
A liar can pose as such a holder once for each time that most of a home restarts.

**The timers are not gone.** I had hoped to replace them. They are what bounds a claim that nothing proves, and the tests of liars in `strangers_test.go` hold each to its length. The new rule begins where they end.

## What is still open

| History | It looks like |
|---|---|
| The holder stops before an update has reached most of a home on old disks | A home that has merely restarted, beside a liar or a member that has left. A time-out would hide every saved record there for half an hour |
| The key also has a live record of an owner whose edits were not missed | A liar that has put a record of its own under the key |

Both have a test that is expected to fail. Three liars in the home, or one that poses as a second holder which has given all it had, still let a reader settle without the holder. Liars can do that whenever it has no path to an honest one.
