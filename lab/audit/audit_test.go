//go:build linux

package main

import (
	"os/exec"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/audit/script"
)

func TestImportsNothingThatItAudits(t *testing.T) {
	const module = "github.com/lanternway/lanternway"
	packages, err := exec.Command("go", "list", "-deps", "-test", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.Lines(string(packages)) {
		if strings.HasPrefix(name, module) && !strings.HasPrefix(name, module+"/lab/audit") {
			t.Errorf("the audit depends on %s", name)
		}
	}
}

func TestSeedDecidesTheScript(t *testing.T) {
	for _, play := range script.Plays {
		a, b, other := script.New(play, 1), script.New(play, 1), script.New(play, 2)
		if !reflect.DeepEqual(a, b) || reflect.DeepEqual(a.Events, other.Events) {
			t.Errorf("%s: the same seed must give the same script, and another seed another", play)
		}
	}
}
