# K9: chance in the polls kept the last survivor from being found

**Found by** the soak, in simulation (seeds 49, 11257 and 26217 on other dice), and by running `TestTheLastSurvivorIsFoundWithinAMinuteThoughSybilsPlayAtBeingSlow` on 120 other seeds, of which two failed.

**How it showed.** Long after a collapse, up to a fifth of a reader's lookups timed out though the survivor had shown the record. Now and then it took over a minute before any succeeded, or a saved record was called not found.

**Cause.** There were five.

- A survivor far from the key is not believed while fewer of a lookup's controls answer than of the polls, since that is a sign of overload. With a tenth of the members left, 4 of 60 against 3 of 32 passed for that.
- A draw favours members who stand alone. In a network of 70, the Sybils' fifth was 14 of the 32 latest polls, and their late replies passed for a slow network. Polls are then few, so that lasted for minutes.
- Sybils who lie about our address keep that vote open, and it used up the budget for polls. A collapse then took up to a minute to show.
- A survivor's routine requests nearly all go to the dead. After 30 s without a reply it took itself to have been away, and stopped serving until it had caught up.
- A member that is catching up says nothing of what it holds. The reader was left with the Sybils' word that there was nothing. That is also how seed 743 first failed.

**Fix.** A gap between controls and polls counts only if chance does not explain it. No member is polled twice among the latest 32, as far as there are members enough. The gauge has 64 polls of the budget to itself.
A peer that has had no reply for 10 s asks the three members who last answered. A member that is catching up says whether it has any copy under the key, and where Sybils may be all the replicas, the lookup then times out in place of not-found.

**Test.** One for each, in that order: `TestAFarSurvivorIsBelievedThoughChanceHasFewerControlsAnswerThanPolls` in `lookup`, `TestAFifthOfASmallNetworkIsSeldomPlentyOfThePolls` in `nat`, and in `internal/dht`
`TestAVoteThatLiarsKeepOpenLeavesPollsToNoticeACollapse`, `TestTheLastSurvivorDoesNotTakeItselfToHaveBeenAway` and `TestARecordIsNotCalledMissingWhileItsLastHolderCatchesUp`.

**Cost.** 124 bytes for each peer, and up to twelve small requests when replies stop. After a collapse, one liar that has not been caught can make lookups of absent keys time out. In a large network a fifth
of the members is still 13 of 32 polls once in 170 times, which costs that reader some minutes.
