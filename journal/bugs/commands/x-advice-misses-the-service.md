# The backup and the advice for a doubtful link did not fit the Debian service

**Found by** a tester of the operator's tools.

**How it showed.** After a restore on a new machine as the guide said, the service did not start. And to remove `members` from the data folder's `network.toml`, as the finding `unintroduced` advises, changed nothing.

**Cause.** The service starts only if `/etc/lanternway/network.toml` exists, and gives the node that link at every start. The guide and the finding spoke only of the data folder.

**Fix.** The backup includes `/etc/lanternway`, and the finding and the guide say where the service's link is.

**Test.** None, since only words have changed. The edited file was tried as the service's link, with the package's config file and without systemd.
