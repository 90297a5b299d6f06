package trace

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// evidence is what the machines' folders hold.
type evidence struct {
	accounts  map[history.CallID]Account
	logs      map[history.PeerID]string
	attackers map[history.PeerID]bool
	blocks    plan.Blocks
	run       history.Run
	// named are the peers whose logs are to be shown.
	named map[history.PeerID]bool
}

// Text tells of each wrong result and whom its lookups asked, and then gives the log of every peer so named. It takes
// the histories, the logs and the picked accounts from whichever of the folders has them.
func Text(wrong []history.Wrong, dirs ...string) (string, error) {
	e := &evidence{
		accounts: map[history.CallID]Account{}, logs: map[history.PeerID]string{},
		attackers: map[history.PeerID]bool{}, named: map[history.PeerID]bool{},
	}
	for _, dir := range dirs {
		if err := e.gather(dir); err != nil {
			return "", err
		}
	}
	var b strings.Builder
	fmt.Fprintf(&b, "Times count from %s.\n", e.run.Epoch.Format("15:04:05.000 MST"))
	for _, w := range wrong {
		fmt.Fprintf(&b, "\n== %s: %s\n    %s\n", w.Kind, w.What, strings.Join(w.Calls, "\n    "))
		for _, peer := range w.Peers {
			e.named[peer] = true
		}
		for _, id := range w.Lookups {
			if a, has := e.accounts[id]; has {
				e.tell(&b, a)
			} else {
				fmt.Fprintf(&b, "  No account was picked of peer %d's lookup at %.3f s.\n", id.Peer, id.Start.Seconds())
			}
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(e.named)) {
		if text, has := e.logs[peer]; has {
			fmt.Fprintf(&b, "\n== The log of peer %d\n%s", peer, text)
		}
	}
	return b.String(), nil
}

func (e *evidence) gather(dir string) error {
	accounts, noAccounts := read[Account](filepath.Join(dir, PickedName))
	for _, a := range accounts {
		e.accounts[a.CallID] = a
	}
	logs, noLogs := read[log](filepath.Join(dir, LogsName))
	for _, l := range logs {
		e.logs[l.Peer] = l.Text
	}
	for _, err := range []error{noAccounts, noLogs, e.readCast(dir)} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// readCast reads a history as far as its first call, before which a real run has listed the peers.
func (e *evidence) readCast(dir string) error {
	for line, err := range history.Read(dir) {
		switch {
		case err != nil || line.Lookup != nil:
			return err
		case line.Run != nil:
			e.run, e.blocks = *line.Run, plan.NewBlocks(line.Run.Links)
		case line.Peer != nil && line.Peer.Attacker:
			e.attackers[line.Peer.ID] = true
		}
	}
	return nil
}

func (e *evidence) tell(b *strings.Builder, a Account) {
	id := a.CallID
	fmt.Fprintf(b, "  Peer %d's lookup at %.3f s asked %d peers. %s\n",
		id.Peer, id.Start.Seconds(), len(a.Asks), a.Problem)
	if a.Earlier != nil {
		fmt.Fprintln(b, "  It may have been a spot check of the one before.")
		e.tell(b, *a.Earlier)
		return
	}
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\tstep\tpath\tby\tasked\ttook\toutcome\tnamed\tpeer\tin truth\n")
	for i, ask := range a.Asks {
		e.named[ask.Peer] = true
		fmt.Fprintf(table, "\t%d\t%d\t%d\t%d ms\t%d ms\t%s\t%d\t%d\t%s\n", i, ask.Path, ask.By,
			ask.At.Milliseconds(), ask.Took.Milliseconds(), ask.Outcome, ask.Named, ask.Peer, e.truth(id.Peer, ask))
	}
	_ = table.Flush() // A strings.Builder cannot fail.
}

func (e *evidence) truth(reader history.PeerID, ask history.Ask) string {
	if ask.Peer == history.Stranger {
		return "made up"
	}
	truth := "honest"
	if e.attackers[ask.Peer] {
		truth = "attacker"
	}
	if e.blocks.Blocked(reader, ask.Peer) || e.blocks.Blocked(ask.Peer, reader) {
		truth += ", blocked"
	}
	return fmt.Sprintf("%s, round trip %d ms", truth, ask.Wire.Milliseconds())
}
