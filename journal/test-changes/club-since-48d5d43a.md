# Changed tests: small communities

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| `TestAFoundersSecondMachineWorksWithoutAHairpin` | That the laptop has no address, as a known bug | The same history demands the router's IP, and a record that the founder finds | It now asserts the cure |
| `TestANewcomerWithoutACountWorksThoughOneOfSixBootstrapPeersLeftLongAgo` | That its lookups time out, as a known bug | `TestANewcomerWithoutACountCannotTellABootstrapPeerThatLeftLongAgoFromItsOnlyHonestOne` | It demands that doubt in both look-alike histories, of lookups, publishes and the status, and a right answer in both after `join` |
| `TestALinkFromBeforeACollapseWorksWithoutItsMaker` | The same | `TestANewcomerCannotTellWhatACollapseHasLeftFromAnIslandWithoutItsLinksMaker` | The same, with a restart on a new link. The survivors are 10 of 40, where they were 9 of 60 |
| `TestAClubSaysNotFoundAgainOnceItsNewHolderHasForgottenTheFounder` | "Not found" once the holder has forgotten the founder and itself | The same once it has forgotten only the founder | It takes one step less |
| `TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing`, and one row of the diagnosis's test | That a lost node lists itself as missing, and is told to forget its own key | That it lists nobody, and is told to run `forget --anew`. A new row has a lost node that misses a member | The doubt before and the answer after are demanded as they were |
| The script `diary.py` | No denial of a key whose owner has run for a minute | [A copy](../../lab/scripts/clubs/evenings.py) that counts apart the denials of one stated limit | **It excuses those.** It takes an expired record, an owner that says that it waits, under 48 hours on its copy, and a member that it has not heard. [The journal](../diary.md) has the look-alike history |
