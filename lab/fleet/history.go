//go:build linux

package fleet

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// writeHistory makes the history from the plan and the logbook.
func (f *fleet) writeHistory() error {
	out, err := history.Create(f.Out, f.run)
	if err != nil {
		return err
	}
	roll := f.writePlan(out)
	var omitted history.Omitted
	for line := range f.book.Lines() {
		switch p := line.Publish; {
		case line.Run != nil || line.End != nil:
		case p != nil && f.mayOmit(p, roll):
			if omitted.Publishes++; p.Outcome == history.OK {
				omitted.Saved++
			}
		default:
			out.Write(line)
		}
	}
	out.Write(history.Line{Omitted: &omitted})
	if f.completed() {
		out.Write(history.Line{End: &history.End{At: f.now()}})
	}
	return out.Close()
}

// writePlan writes this machine's share of the lines that the plan decides, and returns the roll of the first peers.
func (f *fleet) writePlan(out *history.Writer) check.Roll {
	out.Write(history.Line{Note: f.puzzleNote()})
	if slices.ContainsFunc(f.Events, func(e plan.Event) bool { return e.Do == scenario.PowerLoss }) {
		out.Write(history.Line{Note: "The scenario's power cuts were imitated by SIGKILL, which spares what a node had written but not synced."})
	}
	if len(f.Hosts) > 0 {
		out.Write(history.Line{Note: "Peers shared their machines' addresses, so there were no subnet limits, and new addresses " +
			"leave out those that never answered."})
	}
	if fs := new(unix.Statfs_t); unix.Statfs(f.Data, fs) == nil && fs.Type == unix.TMPFS_MAGIC {
		out.Write(history.Line{Note: "The nodes' folders were in memory, so their syncs took no time."})
	}
	if f.Tail < FullTail {
		out.Write(history.Line{Note: fmt.Sprintf("The nodes were stopped %v after the measured time, so a late loss may have gone unseen.", f.Tail)})
	}
	if note := f.MaroonedNote(); note != "" {
		out.Write(history.Line{Note: note})
	}
	var first []history.Peer
	turn := 0
	for line := range f.Lines() {
		if line.Peer != nil && f.Peers[line.Peer.ID].First {
			first = append(first, *line.Peer)
		}
		if turn++; turn%max(len(f.Hosts), 1) == f.Machine {
			out.Write(line)
		}
	}
	return check.NewRoll(f.run.Links, first)
}

func (f *fleet) puzzleNote() string {
	p := f.rules.Puzzle
	if p.Free() {
		return "There was no identity puzzle, since the eclipse's IDs had not been minted. Nodes were spared its checks."
	}
	return fmt.Sprintf("Identities were checked at full cost, by Argon2id with %d KiB. The difficulty was %d bits instead of %d, which spares only the minting.",
		p.MemoryKiB, p.Difficulty, production.Difficulty)
}

// mayOmit reports whether a count can stand for a publish. Only runs on several machines are large enough to need that.
func (f *fleet) mayOmit(p *history.Publish, roll check.Roll) bool {
	return len(f.Hosts) > 0 && p.End < 0 && !p.Settled && !f.UsedLater(p.Key) && (p.Outcome != history.OK || roll.SurelySaved(p))
}
