package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSimExitsByItsVerdict(t *testing.T) {
	const grown = "../../lab/sim/testdata/pass/grown.toml"
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		ctx          context.Context
		flags        []string
		exitCode     int
		says, writes string
	}{
		{t.Context(), []string{"--explain", "1"}, exitPassed, "PASSED", "explain.txt"},
		{t.Context(), []string{"--seed", "9", "--set", "expect.lookups.count=< 1"}, exitFailed, "--seed 9 --set start=settled --set 'expect.lookups.count=< 1'", "report.json"},
		{t.Context(), []string{"--set", "network.nodez=5"}, exitNoVerdict, "network.nodez: unknown key", ""},
		{t.Context(), []string{"--set", "expect.lookups.sucess=> 0"}, exitNoVerdict, "expect.lookups.sucess: the report has no such", ""},
		{interrupted, []string{"--profile"}, exitNoVerdict, "interrupted", "heap.pprof"},
		{interrupted, nil, exitNoVerdict, "FAILED: cut short", "report.json"},
	} {
		var output strings.Builder
		dir := t.TempDir()
		args := append([]string{"sim", grown, "--set", "start=settled", "--out", dir}, c.flags...)
		if exitCode := execute(c.ctx, args, &output, &output); exitCode != c.exitCode || !strings.Contains(output.String(), c.says) {
			t.Errorf("%v: want exit code %d and %q, got %d and:\n%s", c.flags, c.exitCode, c.says, exitCode, &output)
		}
		if _, err := os.Stat(filepath.Join(dir, c.writes)); err != nil {
			t.Errorf("%v: %v", c.flags, err)
		}
	}
}
