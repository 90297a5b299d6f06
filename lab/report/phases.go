package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternway/lanternway/lab/check"
)

// tabulatePhases adds a table of the calls in each phase, and one of how hard the machines worked.
func (v *view) tabulatePhases() {
	calls := newCallTable("phase")
	machines := [][]string{{
		"a machine", "CPU", "nodes", "lab", "stolen", "busiest",
		"MiB", "nodes", "lab", "fullest", "queue p99", "dropped",
	}}
	addMachines := func(name string, f *check.Figures) {
		if m := f.Machines; m != (check.Machines{}) {
			machines = append(machines, []string{
				name, roughly(m.CPU.All), roughly(m.CPU.Nodes), roughly(m.CPU.Lab),
				roughly(m.CPU.Stolen), roughly(m.BusiestCPU.All),
				amount(m.MiB.All), amount(m.MiB.Nodes), amount(m.MiB.Lab), amount(m.FullestMiB.All),
				wait(f.Firewall.LateP99), count(int(f.Firewall.Dropped)),
			})
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(v.Phases), func(a, b string) int {
		return cmp.Or(cmp.Compare(v.Phases[a].From, v.Phases[b].From), cmp.Compare(a, b))
	}) {
		p := v.Phases[name]
		calls.add(fmt.Sprintf("%s, %s/s", name, amount(p.LookupsPerSecond)), p.Lookups.Calls, p.Lookups.Success)
		if p.Others.Count != p.Lookups.Count {
			for _, c := range []class[check.Lookups]{
				{"light", p.Light}, {"gateway", p.Gateway}, {"marooned", p.Marooned},
				{"restarted", p.Restarted}, {"others", p.Others},
			} {
				calls.add("- "+c.name, c.calls.Calls, c.calls.Success)
			}
		}
		calls.add("- targets", p.Targets.Calls, p.Targets.Success)
		calls.add("- publishes", p.Publishes.Calls, p.Publishes.Saved)
		addMachines(name, &p.Figures)
		if broken := violations(p.Violations); broken != "" {
			v.state("Violations", name+": "+broken)
		}
	}
	addMachines("all measured", &v.Figures)
	v.Tables = append(v.Tables, calls, machines)
}

func roughly(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
