// Package knownbug marks tests that are expected to fail, because they show a bug that is still open.
//
// Such a test runs like any other, and its set-up must succeed. Only the one check that the bug
// breaks is turned around:
//
//	r := reader.find(key)
//	knownbug.Shows(t, "R8", r.Records[0] == old, "the lookup returned the version before the saved one")
//
// docs/bugs.md lists these bugs by their names, and the README's known issues sum up the worst.
package knownbug

import (
	"testing"

	"github.com/lanternway/lanternway/internal/testseed"
)

// Shows passes if the named bug has shown, which symptom describes. It fails the test if the bug has
// not, so that whoever fixes it also makes this an ordinary test, and takes the bug off the lists.
//
// shown must be the symptom itself, and not just any failure.
//
// A bug may need the test's own seed to show, so on other seeds its absence is only logged.
func Shows(t testing.TB, name string, shown bool, symptom string) {
	t.Helper()
	if !shown && testseed.Chosen() != 0 {
		t.Logf("known bug %s does not show on this seed (%s)", name, symptom)
		return
	}
	if !shown {
		t.Errorf("known bug %s no longer shows (%s). If it is fixed, make this an ordinary test, and update README.md and docs/bugs.md.", name, symptom)
		return
	}
	t.Logf("expected failure, known bug %s: %s", name, symptom)
}
