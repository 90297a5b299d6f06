# The status told an early upgrader to go back, which could cost its offers

**Found by** a model that tested the operator's tools.

**How it showed.** One of ten members upgraded first, and was advised to install the community's release. 29c9538 refused the migrated folder. 3bba735 called it corrupt and said to move it away, which lost every offer.

**Cause.** The advice was older than the migration.

**Fix.** It now says that going back takes the backup, and to keep the folder.

**Cost.** None.

**Tests.** `TestAnEarlyUpgraderIsToldToKeepItsFolder`.
