package lanternway

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// leastDigits is how many it takes to search by the start of a key. Fewer are more likely a year or a word.
const leastDigits = 6

// matcherOf returns the test that [Node.SearchLibrary] describes.
func matcherOf(search string) func(shelfMark) bool {
	words := strings.Fields(folded(search))
	named, _ := ParseContent(search)
	return func(m shelfMark) bool {
		if len(words) == 0 || slices.Contains(named.Keys, m.key) {
			return true
		}
		name := folded(m.name)
		isMissing := func(word string) bool {
			beginsKey := len(word) >= leastDigits && strings.HasPrefix(m.key.String(), word)
			return !beginsKey && !strings.Contains(name, word)
		}
		return !slices.ContainsFunc(words, isMissing)
	}
}

// folded returns text in lower case, and without the accents of European scripts.
func folded(text string) string {
	const firstAccent, lastAccent = 0x300, 0x36f
	return strings.Map(func(r rune) rune {
		if firstAccent <= r && r <= lastAccent {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFD.String(text))
}
