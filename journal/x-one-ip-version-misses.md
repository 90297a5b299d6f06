# A reader with one IP version missed what was saved through the other

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Of 47 members, 23 had only IPv4, 23 only IPv6 and one both. With no fault, a reader with only IPv6 got "not found" for 19 of 40 keys that were saved through IPv4, and old versions of 12.

**Cause.** Each half of a home makes a quorum by itself, and the halves cannot compare. Only a member with both versions carried records across, and only if it stood in that home.

**Fix.** Where members of both kinds stand around it, such a *bridge* also holds the keys to which it is among the three closest bridges (`replication/bridge.go`). It compares with 8 more neighbours every 10 s. The members of those homes go to it once in 30 s each.

**Test.** `TestWhatIsSavedInOneIPVersionIsFoundInTheOther` in `internal/dht`.

**Cost.** Nothing unless some members have only IPv4 and some only IPv6. Then, where under a tenth have both, those hold and repair up to four times as much. No format has changed.

**What is left.** A member holds keys only within its closest 112, so a home with no honest bridge that near stays divided. That is 1 key in 300 if a twentieth of the members are bridges, and 1 in 10 if a fiftieth are.
`TestWhatIsSavedInOneIPVersionIsFoundThoughTheOnlyBridgeIsFarAway` is expected to fail. To have readers fetch through a bridge at any distance would cure it, and is left to try. It needs listers to name members that the reader has no address for.
