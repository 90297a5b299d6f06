# A lease that was unpublished at a stop undid later calls, after a restore or after going back

**Found by** a tester of the operator's tools and a tester of the clients, on real processes.

**How it showed.** A client announced while the line was down, and the node was stopped and backed up. Later the user changed or withdrew the key, with receipts. After the restore the old offer was back, and was renewed. The same happened if the calls were made under 3bba735, and the node was upgraded again.

**Cause.** While a publish has not succeeded, the table of leases did not know what the node offers. So it could not notice that someone else had spoken, and at the next start gave the node its claims as a new call.

**Fix.** The table writes down all that the node may offer on its own word, and gives way to anything else. Claims that were unpublished at a stop keep their date: the node asks the holders first, and gives way to a later version, as it does for an offer from its own disk.

**Test.** `TestALeaseThatWasUnpublishedAtAStopGivesWayToWhatWasSaidSince` and `TestALeaseThatWasUnpublishedAtAStopKeepsItsDate` in `lease`, and `TestAnOfferFromAnEarlierLifeGivesWayToWhatWasSaidSince` in `internal/dht`, failed before.

**Cost.** One more lookup for each such lease after a start. `leases.jsonl` has two more fields, which earlier releases ignore. `Offer` has the field `Asked`, so a Go program that fills one in without naming the fields must name them. A backup from before this fix is as before.
