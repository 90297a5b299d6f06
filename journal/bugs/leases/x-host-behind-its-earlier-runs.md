# A libp2p host was hidden or refused because of its own earlier runs

**Found by** a model that tested the clients, on real processes.

**How it showed.** After five restarts under new IDs, a call for five providers gave only the dead ones. A program that closed and remade its host was refused at the ninth time.

**Cause.** A key had got room for eight programs, with the newest last. And closing a router told the node nothing.

**Fix.** The newest program comes first in the record. A host that has closed gives up its place when another needs it.

**Cost.** None is known.

**Test.** `TestTheNewestHostComesFirstAndOneThatHasLeftMakesRoom` in `ipfs`.
