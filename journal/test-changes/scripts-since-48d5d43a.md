# Scripts that were changed or removed when the harness came in

[scripts.md](../scripts.md) has the reasons, and the old and new names. No Go test changed. [A second reader](#a-second-reading) has checked this page.

## Changed

| Script | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| The checked history | 39 rules | The same 39, and the same leads | Both judges find [the same cases](../scripts.md#is-it-the-same-judge). The faults, their sizes and their lengths are the same, but a seed draws other dice than it did. A fresh seed is now the default outside `make` |
| The same, with `--busy` | Its rules on plain folders | The same on disks that lose power | It has more faults |
| `disks/power_cuts` | That a member holds each version that it has signed for, unless the key's last word was a withdrawal at the end of some round | The same, unless the key was ever withdrawn. But it must hold a later offer that it has signed for, while that is the last word | **It excuses one more case, and one fewer.** A key that was withdrawn and offered again in one round counted as lost if the power failed in between, since `/v1/held` lists no withdrawals. Before, a key that had been withdrawn in an earlier round could be absent for ever |
| `clubs/folders` | By default, answers from a founder whom nobody had joined | By default that founder has one client | [The guide](../../docs/guides/found.md) says that such a founder times out, so the old default could not pass. `--clients=0` still plays it |
| `clients/kubo_while_cut_off` | No denial of a name that the script had signed and saved | The same of a name that Kubo has published | The checks are the same |
| `clients/*`, `routers/port_mapping` | Their checks, in another library's namespaces | The same checks | Only the set-up changed. `torrents_while_cut_off` no longer prints each announce, and `port_mapping` has only the default way of routing a VPN |

## Removed

These were not compared one by one with the tests that are named.

| Scripts | What stands for them |
|---|---|
| Those of VPNs, confirmations and Kubo's addresses, in `clients*`, `*fix-gateways*`, `confirm-first` and `gateways-2` | `TestNoLeaks` plays such stories with the same real clients, and `egress` has the seeded households and the upgrades. **No script is left that upgrades a real node inside a VPN** |
| Forged announces, `attach`, and busy or resumed torrents | The stories of `interop/`, and the tracker's tests of handshakes |
| Restores, failed calls for once, founders and lost stores, in `copies`, `final-4`, `*fix-core*`, `fix-owners*` and `operator*` | The simulated tests that the bugs' pages name, `TestFounding`, `TestHealing`, and `clubs/evenings` with `--restores` |
| Old and bad disks, in `fix-disks*` | The tests of bad sectors and of hand-overs, and the history's faults `old`, `empty`, `full`, `stall` and `dead` |
| Partitions, outages and IP versions, in `fix-readers*` and `history` | The simulated tests of partitions and of IP versions, `partitions/`, and the history with `--mix` |
| Watches and lists, in `*fix-watches` and `clients-2` | The tests of watches and of `provide -`, and the history's three rules for watches |
| `restart-revives-expired-provide` | `TestAStartRevivesNoLeaseAndAsksKuboInstead` |
| Other loads with checkers of their own | The checked history. **It has no IPNS names and no announces,** which three of those had |
| Surveys and probes that only printed what they saw, and `sort.py` | Nothing. They had no verdict. One ran the Debian package under a real systemd, and one looked for leaks of memory over 40 minutes |

## A second reading

The reader was a model that wrote none of these scripts. Of the old ones, only the first history and its judge could still be read. The other verdicts go by the tables above and by the present scripts.

| Change | Verdict |
|---|---|
| The checked history | [As strict](../independent-check.md#is-any-rule-weaker-than-it-was), in its rules and its faults |
| `disks/power_cuts` | **It was weaker than it had to be.** A key that had once been withdrawn could be absent whenever its owner had begun a further offer, although no withdrawal had followed the offer that the member had signed for. It may now be absent only after such a withdrawal, which excuses no case that the first script demanded, but for the one that the table gives. It passed so, in one run with 19 cuts |
| `clubs/folders` | Accepted. The old default asked for what the guide says does not happen, and can still be played |
| `--busy`, `clients/*` and `routers/port_mapping` | Not compared. `port_mapping` has lost its other ways of routing a VPN |
| The removed scripts | Not compared. No history has IPNS names or announces to a node's private tracker, and no script upgrades a node inside a VPN. Those losses stand. Announces to public trackers are now in the history |
