package report

import (
	"strings"
	"testing"
)

func TestTablesPairRunsBySeedAndShowTheWorst(t *testing.T) {
	var rows []Row
	for system, kBs := range map[string][]float64{Libp2p: {400, 600, 90}, Mainline: {4, 5, 6}, Lanternway: {20, 60, 30}} {
		for seed, kB := range kBs {
			run := Run{System: system, Condition: "promise", Seed: uint64(seed)}
			rows = append(rows, Row{Run: run, Phase: Lookup, OK: 1, Done: []float64{1, 7}, Net: Cost{KB: kB}})
		}
	}
	tables := Tables(rows)
	for _, want := range []string{
		"| lookup | kB | 400.0 (600.0) | 5.0 (6.0) | 30.0 (60.0) | mainline | 10.00 (3.00) | over 5: met in 2 of 3 |",
		"| lookup | first record p50, s | - | - | - |  | - | over 1: met in 0 of 0 |",
		"| promise | libp2p | 2 | 2 | 50.0 | 0.0 | 0 | - | - | 1.00 | 7.00 | 7.00 | 0 | 90.0 |",
	} {
		if !strings.Contains(tables, want) {
			t.Errorf("no %q in\n%s", want, tables)
		}
	}
}
