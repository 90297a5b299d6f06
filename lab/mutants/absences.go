package main

// aboutAbsences are the mutants of the rule for members who were away.
var aboutAbsences = []mutant{
	{
		// A member that was away waits only for those whom it still lists.
		name: "lapsed-are-gone", scenario: "shifts", symptom: "violations.denied",
		edits: []edit{{
			file: "internal/dht/replication/doubt.go",
			old:  "aboutLapsed() doubt {\n",
			new:  "aboutLapsed() doubt {\n	t.lapsed, t.warned, t.alarmed = 0, 0, 0\n",
		}},
	},
	{
		// A suspend is measured by the monotonic clock, which stood still.
		name: "brief-suspend", scenario: "shifts", symptom: "violations.denied",
		edits: []edit{{file: "internal/dht/events.go", old: "		p.repairer.Slept()\n", new: ""}},
	},
	{
		// A lookup that cannot be settled keeps what it has verified to itself.
		name: "nothing-unconfirmed", scenario: "shifts", symptom: "phases.morning.lookups.shown_within_5s",
		edits: []edit{{
			file: "internal/dht/paging/merge.go",
			old:  "a.Unconfirmed[:min(len(a.Unconfirmed), m.limit)]",
			new:  "nil",
		}},
	},
	{
		// A member that was away does not wait for the listed members who are silent.
		name: "silent-are-gone", scenario: "restored", symptom: "violations.denied",
		edits: []edit{{
			file: "internal/dht/replication/doubt.go",
			old:  "aboutListed() doubt {\n",
			new:  "aboutListed() doubt {\n	t.ran, t.unheard = 0, 0\n",
		}, {
			file: "internal/dht/replication/tally.go",
			old:  "n.wait >= isUnheard && d <= near {\n			t.lapsing++",
			new:  "n.wait == isOwing && d <= near {\n			t.lapsing++",
		}},
	},
	{
		// A member on a backup takes it for its own disk.
		name: "trusted-backup", scenario: "restored", symptom: "violations.denied",
		edits: []edit{{
			file: "internal/dht/saved.go",
			old:  `p.env.Copied = peers[disk.CopiedKey] != ""`,
			new:  "p.env.Copied = false",
		}},
	},
	{
		// A member waits for those who say that they owe it records for as long as they do.
		name: "endless-debts", scenario: "debtors", symptom: "phases.day.absent.success",
		edits: []edit{{
			file: "internal/dht/replication/absence.go",
			old:  "a.deadline = now.Add(membership.Lifetime)",
			new:  "a.deadline = now.Add(100 * membership.Lifetime)",
		}},
	},
}
