package main

import (
	"context"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
)

// commit returns the commit that this program was built from, with "-dirty" if files had been changed. The go command
// does not record that under "go run" or in a linked worktree. Then the best guess is what git says here and now.
func commit(ctx context.Context) string {
	if info, ok := debug.ReadBuildInfo(); ok {
		if i := slices.IndexFunc(info.Settings, func(s debug.BuildSetting) bool { return s.Key == "vcs.revision" }); i >= 0 {
			if slices.Contains(info.Settings, debug.BuildSetting{Key: "vcs.modified", Value: "true"}) {
				return info.Settings[i].Value + "-dirty"
			}
			return info.Settings[i].Value
		}
	}
	if described, err := exec.CommandContext(ctx, "git", "describe", "--always", "--dirty", "--abbrev=40", "--exclude=*").Output(); err == nil {
		return strings.TrimSpace(string(described)) + " (of the working directory)"
	}
	return "unknown"
}
