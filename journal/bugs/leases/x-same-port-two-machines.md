# Two machines' clients with the same port were one client

**Found by** a tester of the clients.

**How it showed.** One's stop withdrew the other until its next announce.

**Cause.** A client was known only by its port.

**Fix.** Another machine's address is part of a client's name.

**Test.** `TestClientsOnTwoMachinesMayHaveOnePort`.

**Cost.** A client whose address changes leaves its old lease to expire.
