# R7: a newcomer who heard only Sybils took them for the network

**Found by** the simulator's checker. The testers of networks and of the operator's tools found the other side of it, on real processes.

**How it showed.** A newcomer whose contacts were all gone, blocked or Sybils returned stale records, and called its own saved. The one guard, that half of its contacts must answer, did nothing for lookups, and kept an honest
newcomer with an old link from saving for 150 minutes of each run.

**Cause.** All that a newcomer knew of the network's size came from the peers that it was judging.

**Fix.** A link says how many members there were. Sybils cannot make a list denser than their work, so that is evidence which they cannot write.

| The newcomer lists | Lookups, before its list has had 16 passes | and after | "Saved" |
|---|---|---|---|
| three quarters of that number | 20 of those asked must stand where 29 are expected | as usual | as usual |
| two fifths | the same | also ask the contacts who have answered | if half of its contacts have answered, or after 150 minutes |
| fewer | the same, and [enough must answer](x-borrowed-names.md) | time out | only if the lookup settled, and as above |

An answer from a founder ends the doubt. So does one from the member who made the link, once the list has had its passes. The status says `unintroduced` meanwhile, and that a new link cures it.

## What the first fix left

It still gave stale answers in `online-day`, `replayers` and `hot-flux`. They are rare there, so they were traced in cut-down runs in which three quarters of each newcomer's contacts were Sybils, by printing every lookup that settled without an honest holder.

| Cause | Fix | Test |
|---|---|---|
| After 150 minutes a newcomer believed its island. That is the one of 13 hours in `online-day` 102 | No time ends the doubt | `TestANewcomerWhoHearsOnlySybilsForHoursStillRefuses` |
| Five contacts or fewer who all answered ended it too | That rule is gone | `TestANewcomerWhoIsGivenFiveSybilsIsNotGivenAnOldVersion` |
| Sybils finish 16 passes in a second. An honest peer then filled one slice, the list counted as long enough and of age, and the other slices had only Sybils for minutes | In a peer's first 10 minutes, a list that was short of the link and grows much starts its passes again. The next pass goes to whoever brought the most | `TestAListThatLiarsHaveFilledIsNotOfAgeWhileOnlyAPartOfItIsMended` |
| Such a list could still come of age, and pass for that of a network which has shrunk | For 10 minutes that takes a list which is evenly thin | `TestAListThatIsWholeInOnlyOnePartIsNotTakenForThatOfAShrunkNetwork` |
| The test of each lookup ended as soon as the list was long enough, and Sybils who are a third passed it at a quarter of all keys. Names from a late list counted, though nobody asked them | It lasts until the list is of age, asks for seven tenths, and counts only those who were asked | `TestANewcomerSettlesOnlyWhereItHasAskedAsManyAsItsLinkSpeaksOf` |
| Honest members far beyond a home, who hold nothing of it, made up for its having only Sybils | Only those within two homes count | `TestMembersFarBeyondAHomeDoNotMakeUpForItsBeingSparse` |
| A lookup that had waited settled on its old answers when the doubt ended | It takes its route afresh | `TestALookupThatOutlivesTheDoubtTakesItsRouteAfresh` |
| A lookup that was under way when honest members were first heard could settle on a few of them | A lookup that began on the island waits until the new list is of age | `TestALookupFromAnIslandWaitsUntilTheNewListIsOfAge` |
| In a small network, a few honest members made an island's list long enough without starting its passes again. A publish in that second was called saved by Sybils alone | Reaching two fifths starts them again | `TestANewcomerThatLeavesItsIslandIsInDoubtUntilItsListIsFilled` |
| Having counted only Sybils, it took the network for small enough to be one zone. Honest members then could not fill the half that was not theirs, and it stayed all Sybils for minutes | Until it is introduced, it divides the network as its link's count would | `TestANewcomerThatHasCountedOnlyLiarsKeepsAZoneThatHonestMembersCanFill` |
| A peer that had once been introduced ignored a new link's count | After three hours away, it holds its list against a new count | `TestAPeerThatReturnsWithANewLinkHoldsWhatItSeesAgainstThat` |
| Sybils could hold back its gossip, so that it never came of age, and pass the test of each lookup by chance for ever (read from the code) | Ten minutes count as all its passes | `TestSybilsWhoHoldBackGossipDoNotKeepANewcomerGuessing` |
| Once it had announced itself on the island, it ignored honest callers (found by the soak) | It calls them back for as long as it is new | `TestANewcomerAmongSybilsCallsBackAMemberWhoCallsOnIt` |

At first any new count opened the doubt again. A tester showed that members who restarted with the link of a raise, while most others were off, then refused all calls, and that no link from any of them cured it. Now only a peer that
remembers nobody from the three hours [before the link was made](x-new-link-in-the-morning.md) does so. Its earlier link, or a network file without a count, still ends that, and a link's maker takes its own word. `TestANewLinkDoesNotStopMembersWhoHaveSeenTheNetworkShrink` shows it.

**Simulated.** In one such run of 1,500 peers and 950 newcomers, 24 lookups settled without an honest holder when only the first two causes were gone. With all gone, none did on three seeds. One run of 19,000 peers had none either, a few changes before the last.
At full size, `brownout` passed on its own seed, 101 and 102, likewise before the last changes. `hot-flux` 62 had no violation at 6dda551. **`hot-flux`, `replayers` and `online-day` have not been run at full size on these fixes,** for want of processor time.
A cut-down `online-day` with such contacts had a stale answer where stranded newcomers and Sybils together were two fifths of the link's count, and the false receipt that is in the table.

**Cost.** Links have two new settings, `members` and `inviter`, which earlier releases warn of and pass on. The store has a new key, `links`. While it joins, each of a newcomer's lookups checks the work of 20 IDs, and about one in 50 takes another round.
If the network has shrunk to under seven tenths since the link was made, they wait until the list has had its passes. That is a second or two in a small network, and about a minute in a full zone.
In a cut-down `hot-flux` whose 1,200 peers nearly double in three minutes, a lookup took 184 packets where it took 173 at 6dda551, its p99 was 3.8 s where it was 2.9, and upkeep was 12% higher. That includes other changes of the same days.

## What cannot be told apart

An island of Sybils and a network that has really shrunk give a newcomer the same packets for ever. It now times out in both. `TestANewcomerWhoHearsOnlySybilsForHoursStillRefuses` and
`TestAnOldLinkWorksInANetworkThatHasShrunkAndLostItsInviter`, which is expected to fail, are that pair. `TestANewcomerToANetworkThatHasReallyShrunkComesToWork` shows the two ways out.

A peer that comes back without a new link faces the same two histories, and there the other choice is made. A community of which five sixths have switched off [must work](../pages/k2-shrunk-network.md) after a restart, so the size on
its disk cannot stop it. `TestAPeerThatReturnsToOnlySybilsIsNotMisled` is expected to fail.

Nor does the check help if the link has no count or one under 16, or if the Sybils are two fifths of it.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
