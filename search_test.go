package lanternway

import "testing"

func TestASearchMindsNeitherCaseNorAccents(t *testing.T) {
	for search, name := range map[string]string{
		"ΟΔΥΣΣΕΑΣ": "Οδυσσέας.mkv", "ζορμπάς": "ΖΟΡΜΠΑΣ.mkv", "kış uykusu": "KIŞ UYKUSU", "istanbul": "İSTANBUL",
		"STRASSE": "Straße", "lodz": "Łódź", "AMELIE": "Amélie", "soren": "SØREN",
	} {
		if matches := matcherOf(search); !matches(shelfMark{name: name}) || matches(shelfMark{name: "Nosferatu"}) {
			t.Errorf("%q does not find just %q", search, name)
		}
	}
}
