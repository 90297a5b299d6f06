package check

import (
	"maps"
	"slices"

	"github.com/lanternway/lanternway/lab/history"
)

// measureMachines says whether the machines kept up, since a run on ones that did not has measured only them.
func (f *Figures) measureMachines(run *run, during span) {
	var d history.Delays
	byMachine := map[int][]*history.Strain{}
	for _, s := range run.strains {
		// A machine that is overwhelmed takes minutes over one census, and must not be missing from the phases between.
		if during.sharedWith(span{s.From, s.Until}) > 0 {
			d.Merge(s.Delays)
			byMachine[s.Machine] = append(byMachine[s.Machine], s)
		}
	}
	f.Firewall = Firewall{d.Packets(), millis(d.Within(0.5)), millis(d.Within(0.99)), millis(d.Within(1)), d.Dropped}

	m := &f.Machines
	for _, machine := range slices.Sorted(maps.Keys(byMachine)) {
		var cpu, mib Use
		for _, s := range byMachine[machine] {
			cpu.add(useOf(s.CPU), 1000*len(byMachine[machine]))
			mib.add(useOf(s.Memory), len(byMachine[machine]))
		}
		m.CPU.add(cpu, len(byMachine))
		m.MiB.add(mib, len(byMachine))
		if cpu.All > m.BusiestCPU.All {
			m.BusiestCPU = cpu
		}
		if mib.All > m.FullestMiB.All {
			m.FullestMiB = mib
		}
	}
}

func useOf(u history.Use) Use {
	return Use{float64(u.Nodes), float64(u.Lab), float64(u.All), float64(u.Stolen)}
}

// add adds one of so many parts of another.
func (u *Use) add(other Use, parts int) {
	u.Nodes, u.Lab, u.All = u.Nodes+ratio(other.Nodes, parts), u.Lab+ratio(other.Lab, parts), u.All+ratio(other.All, parts)
	u.Stolen += ratio(other.Stolen, parts)
}
