# Leads since da7dc983

These are suspicions that models which tested the system had no time to follow. A lead is not a known bug.

## The operator's tools

**Seen on real processes**

- With 8 members that have only IPv4, 3 with only IPv6 and one with both, a reader with only IPv6 timed out on withdrawn and absent keys, 60 and 120 s after the last change. The member with both was up (`ipv6.py --both=2 --four=8 --six=2`, one run).
- `provide` with 120 keys at `/ip4/0.0.0.0` on a node with only IPv6 had not ended after 30 s, while three keys fail at once (`blank.py`, one run).
- A light client whose clock is refused advises `--clock-offset`. It does not use `clock_offset` from the config file (`settings.py`).

**Tried, with nothing found**

These surveys only print what they see, and their exit codes judge nothing.

- `rolling.py`: 15 members went from 664b5929 to this build, four at a time, while two libraries were updated and restored. 664b5929 also opened a folder again afterwards.
- `clocks.py`: owners' clocks stepped by between minus 4,000 and plus 400 days, and were put right with or without a restart. Renewed offers, withdrawals and pointers were right 65 s later.
- `ipv6.py`: among 21 members of both IP versions, owners changed their version and updated. All readers got the updates.
- `blank.py`: offers at `0.0.0.0` and `::` came back when a lost IP version did.
- `settings.py`: a user who is not root ran seven config files. The one that needed a token had an address on no interface, and did not need it once the address was on one.
- A founder that minted a new identity before its own was copied in reported `store-lost`, and timed out as it should. Its script is not kept.

**Not tried**

The Debian package and its unit were only read. A long sleep was not run, apart from forward steps of the clock.

**Perhaps the harness's doing**

After `step` in `common.py` had put a running node's clock 2 or 8 minutes ahead, it refused most calls as busy for the minute that was watched (3 of 3 runs). With `--clock-offset` it did not. `step` moves only the process's clock, so any timestamps that the kernel puts on packets would look old, which a real step would not cause.
