package main

// aboutRollCalls are the mutants of the rule by which writers and readers meet.
var aboutRollCalls = []mutant{
	{
		// A writer calls its record saved on its receipts alone.
		name: "writer-skips-roll", scenario: "bridged", symptom: "violations.denied",
		edits: []edit{{
			file: "internal/dht/lookup/roll.go",
			old:  "if f.Roll == nil || f.Roll.SeemsWhole(glance) {",
			new:  "if true {",
		}},
	},
	{
		// A reader says that a key has no more, however few members answer.
		name: "reader-skips-roll", scenario: "bridged", symptom: "violations.denied",
		edits: []edit{{
			file: "internal/dht/lookup/roll.go",
			old:  "return e.roll.stage != passed && !e.roll.glanced\n",
			new:  "return false\n",
		}},
	},
}
