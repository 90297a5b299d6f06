# G9: lists, folders and commands did less or more than they said

**Found by** testers of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A batch got 400, and 256 of its keys were published | Keys were checked stride by stride | All are checked first. A list that runs into the limit of keys part of the way is "not saved", and says how many were taken | `TestAListWithAnEmptyKeyChangesNothing` |
| An interrupt lost up to 999 hashed files | Keys were handed over by the thousand | They go every second, and wait for a node that restarts | `TestKnownKeysDoNotWaitForASlowFile` |
| A folder with a Latin-1 name was skipped | `os.DirFS` refuses such paths | `filepath.WalkDir` | `TestAFolderMayBeALinkAndHaveAnyName` |
| The Go guide's program did not start | It took a devnet's port | Port 7399 | `TestTheGoGuidesProgramCanRunBesideADevnet` |
| A PUT or DELETE that got "busy" was never tried again | The core refused it before noting it | A withdrawal or a renewed offer joins the backlog, which a busy link no longer refuses | `TestABusyNodeKeepsTryingWhatItHasRefused` |
| Cut off, `provide` took a minute for every 16 keys | Each was waited for | After the first "no peer answers", the rest are left to the node | `TestAShortListIsLeftToANodeThatIsCutOff` |
| Behind a 301, `withdraw` said "withdrawn" and did nothing | The redirect made a GET of it | Such a redirect is an error | `TestARedirectDoesNotMakeALookupOfAWithdrawal` |
| A junk .torrent crashed `provide`, one that Transmission calls private was published, and unsorted keys were refused | The decoder recursed, and was stricter than the clients | A flat scanner, which reads both flags | `TestOddFiles` |
| One long name cost a list its other names | The node refused the whole request | The client cuts it | `TestALongNameCostsNoOtherItsName` |
| `Invite` and `SetNames` worked after `Close` | They never asked | They fail with `ErrClosed` | `TestInviteAndSetNamesFailLikeOtherCalls` |

**Cost.** Offers that were refused as busy are now work for later, within the backlog's half of the upload cap.
