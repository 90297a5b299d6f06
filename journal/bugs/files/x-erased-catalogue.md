# A catalogue that was deleted just after it was written stayed published

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** With `--base-url`, the catalogue was deleted from its folder within 2 s of being written, as `rsync --delete` may do. A minute later its pointer still led to a URL that gave 404.

**Cause.** The catalogue was written again only when the folder changed. A file waits 2 s before it is hashed, and one that goes before that is no change.

**Fix.** The catalogue is also written again if the folder has neither its hash nor a file that is waiting to be read under its name.

**Cost.** None is known.

**Tests.** `TestACatalogueThatIsDeletedBeforeItIsReadIsWrittenAgain` in `internal/share`, and the story `erased` of the script `files/share`.
