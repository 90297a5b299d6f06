# The upgrade published torrents that had been withheld for a VPN

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** Under 48d5d43a, Transmission was published at home. The machine then got a tunnel and a rule by firewall mark, so the program was withheld, and a torrent that was added afterwards was never published.
After the upgrade, readers found that torrent at the home's address. It was the same if the tunnel and the rule had gone before the upgrade. A restart on 48d5d43a and an upgrade from 664b5929 published nothing.

**Cause.** When that release withheld a program on a mere doubt, it let the earlier records run out, and went on noting where they had been published. The migration took that note to mean that the program was published there, and let all its leases stay.

**Fix.** The migration drops the note of a program that was last seen beside such a rule, or had been seen in a VPN, unless the user had confirmed it since.

**Cost.** Records from before the doubt are withdrawn at the upgrade. The earlier release would have let them expire.

**Test.** `TestAnUpgradePublishesNothingThatWasWithheldForAFirewallMark`.
