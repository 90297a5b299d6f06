# DF4: a new identity in an old folder founded a network of its own

**Found by** a model that tested the operator's tools, with `tending/new-identity-forgets-community`.

**How it showed.** A founder removed `identity.toml` and started again. It and a newcomer then gave an old version, a withdrawn record and "not found" as settled answers, while nine members were up.

**Cause.** A new identity erased the old one's lists, which were its only addresses, and kept the held records. With nobody to join through, it counted as a founder. A member was in the same place once it had been given the community's file, which replaced the peers of its link.

**Fix.** Up to 64 of the old identity's members are kept as contacts, and so are its clients. An unused identity founds nothing in a store that was another's or that remembers members, so the node is lost until it has found them. A network file without peers keeps the last link's peers, count and maker.

**Cost.** A founder that replaces its identity while it is the only member must run `forget --anew`.

**Tests.** `TestANewIdentityInAFoundersFolderFindsItsCommunity` and `TestOnlyAnEditedLinkErasesWhatALinkHasTold`.
