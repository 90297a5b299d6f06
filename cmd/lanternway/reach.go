package main

import (
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// stateOf ends a record's line. Scripts read its last word.
// A plain "online" is kept for an owner who can simply be dialled.
func stateOf(r api.Record) string {
	switch {
	case lanternway.Presence(r.Online) != lanternway.Online, r.Reach == lanternway.Direct:
		return string(r.Online)
	case r.Reach == lanternway.ByIntroduction:
		return "by introduction  online"
	case r.Reach == lanternway.Unreachable:
		return "not reachable from here  online"
	}
	return "reach unknown  online"
}

// explainObstacles says once for each obstacle among records what it is and how to cure it.
func explainObstacles(records []api.Record) {
	owners := map[string]int{}
	for _, r := range records {
		if r.Advice != "" {
			owners[r.Advice]++
		}
	}
	for _, advice := range slices.Sorted(maps.Keys(owners)) {
		fmt.Fprintf(os.Stderr, "%s cannot be reached from here: %s.\n", count(owners[advice], "member"), printable(advice))
	}
}
