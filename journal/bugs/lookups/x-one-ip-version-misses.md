# A reader with one IP version missed what was saved through the other

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Of 47 members, 23 had only IPv4, 23 only IPv6 and one both. With no fault, a reader with only IPv6 got "not found" for 19 of 40 keys that were saved through IPv4, and old versions of 12.

**Cause.** Each half of a home makes a quorum by itself, and the halves cannot compare. Only a member with both versions carried records across, and only if it stood in that home.

**Fix.** Where members of both kinds stand around it, such a *bridge* also holds the keys to which it is among the three closest bridges (`replication/bridge.go`). It compares with 8 more neighbours every 10 s. The members of those homes go to it once in 30 s each.

**Test.** `TestWhatIsSavedInOneIPVersionIsFoundInTheOther` in `internal/dht`.

**Cost.** Nothing unless some members have only IPv4 and some only IPv6. Then, where under a tenth have both, those hold and repair up to four times as much. No format has changed.

**Second fix.** A member holds keys only within its closest 112, so a home with no bridge that near stayed divided. That is 1 key in 300 if a twentieth of the members are bridges, and 1 in 10 if a fiftieth are.
A reader whose own list shows such a home, with at least 8 members of the other version around it, now asks the closest four of those through the closest bridges, however far off (`lookup/across.go`). It is the Fetch that every release serves.
`TestWhatIsSavedInOneIPVersionIsFoundThoughTheOnlyBridgeIsFarAway` failed before.

That costs four relayed requests for each lookup of such a key, and up to two patiences if one goes unanswered. Sybils can bring that about where no honest bridge is near, as in a network with IPv4 alone.

**What is left.** The reader still goes by its own half if the bridges are too busy or lie. To time out instead would let a few Sybils who announce IPv6 addresses make every key without records time out in a network of IPv4.
`TestSybilsWhoPoseAsAnotherIPVersionDoNotMakeLookupsFail` and `TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWhileItsBridgeIsBusy`, which is expected to fail, are that pair.
In a network of several zones only readers in the key's zone see the division, since listers do not name members that the asker has no address for. And four replies may not hold all of a full page.
