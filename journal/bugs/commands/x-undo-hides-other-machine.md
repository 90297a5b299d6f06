# `attach --undo` withdrew another machine's client

**Found by** a tester of the gateways' fixes.

**How it showed.** Two Transmissions with the default port used one tracker, one of them from a NAS. `--undo` for the local one hid the other for up to 15 minutes.

**Cause.** A release named the program and the port, and not the machine.

**Fix.** `/v1/release` takes `from`, which `attach` fills in from where it reaches the client's remote control.

A client that is reached on this machine and yet uses the token is in a container, whose address is not known. It is matched by program and port, and a torrent that two running machines match is left to run out, within 40 minutes. Behind a NAT the record is the same either way.

**Tests.** `TestReleaseLeavesTheSameClientOnAnotherMachine` and `TestReleasingAClientInAContainerLeavesTheSameOnAnotherMachine` in `tracker`.

**Cost.** A client on another machine that announces from another address than its remote control's stays published until its announces run out, within 40 minutes.
