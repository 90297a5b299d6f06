package lanternway

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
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

// plainLetters is for those that Unicode does not take apart into a letter and an accent.
var plainLetters = strings.NewReplacer("ı", "i", "ł", "l", "ø", "o", "đ", "d", "ħ", "h", "ŧ", "t")

// folded returns text without its case, and without the accents of European scripts.
func folded(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII }) {
		return strings.ToLower(text) // A search goes through every name.
	}
	const firstAccent, lastAccent = 0x300, 0x36f
	return plainLetters.Replace(strings.Map(func(r rune) rune {
		if firstAccent <= r && r <= lastAccent {
			return -1
		}
		return r
	}, norm.NFD.String(cases.Fold().String(text))))
}
