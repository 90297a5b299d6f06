# G9: lists and folders did less or more than they said

**Found by** a tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A batch got 400, and 256 of its keys were published | Keys were checked stride by stride | All are checked first. A list that runs into the limit of keys part of the way is "not saved", and says how many were taken | `TestAListWithAnEmptyKeyChangesNothing` |
| An interrupt lost up to 999 hashed files | Keys were handed over by the thousand | They go every second, and wait for a node that restarts | `TestKnownKeysDoNotWaitForASlowFile` |
| A folder with a Latin-1 name was skipped | `os.DirFS` refuses such paths | `filepath.WalkDir` | `TestAFolderMayBeALinkAndHaveAnyName` |
| The Go guide's program did not start | It took a devnet's port | Port 7399 | `TestTheGoGuidesProgramCanRunBesideADevnet` |

**Cost.** A long list of slow files makes one call to the node each second.
