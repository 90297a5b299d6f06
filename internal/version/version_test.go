package version

import (
	"os"
	"regexp"
	"testing"
)

func TestTheChangelogBeginsWithTheLatestVersion(t *testing.T) {
	text, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if first := regexp.MustCompile(`(?m)^## v\S+`).Find(text); string(first) != "## "+latest {
		t.Errorf("it begins with %q, want %s", first, latest)
	}
}

func TestEveryBuildNamesAVersion(t *testing.T) {
	for module, want := range map[string]string{
		"v0.2.0":                                   "v0.2.0",
		"v0.0.0-20300102150405-368544a6f00d":       latest + "+g368544a6",
		"v0.0.0-20300102150405-368544a6f00d+dirty": latest + "+g368544a6.dirty",
		"(devel)": latest + "+devel",
	} {
		if got := ofModule(module); got != want {
			t.Errorf("%s gives %s, want %s", module, got, want)
		}
	}
}
