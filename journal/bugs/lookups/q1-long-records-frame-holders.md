# Q1: long records had a reader take honest holders for liars

**Found by** a model that tested with lying members.

**How it showed.** One liar stored records of 1,024 bytes under a key. Its readers then returned withdrawn records of other keys, and went on timing out after the liar had left.

**Cause.** An answer lists its versions and sources first, and shows records in the room that is left. The reader took it that the first record always fits, and that any does in an answer under 308 bytes. A holder that failed that was a liar for good. The new test shows it with no liar at all, beside three sources.

**Fix.** A claim is refuted only if the answer had room for the longest record, by the encoder's own sizes. So that liars cannot plead lack of room, the last round's requests stay short enough for one, and a holder drops its sources from an answer that owes a record. A verdict lapses after 20 minutes.

We tried remembering only forgeries. `TestAHolderThatIsCaughtInAFollowUpIsNotBelievedAloneLater` then failed, so the rule stayed.

**Cost.** The last round can take one more request for each holder that has a claim open. This was not measured by itself.

**Tests.** `TestNoHonestAnswerCountsAsALieAtAnySizeOfRecord`, `TestAForgerIsDistrustedOnlyForAWhile`, `TestALiarCannotPleadLackOfRoomToKeepAnOwnerOffThePage`, and the script `lying/long-records-frame-honest-holders`.
