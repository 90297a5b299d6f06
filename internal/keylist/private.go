package keylist

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// A torrent is private if a cell under privateHeading says anything but no.
	privateHeading = regexp.MustCompile(`(?i)^(is[ _-]?)?private\??$`)
	notPrivate     = regexp.MustCompile(`(?i)^(|-|0([.,]0+)?|f|no?|none?|null|nan|\\N|nein|nee|fals(e|ch|o)|faux|public|n/?a)$`)
	saysYes        = regexp.MustCompile(`(?i)^(1(\.0+)?|[txy]|yes|true|private|ja|wahr|waar|oui|vrai|s[iíì]|sim|vero|verdadei?ro)$`)
)

// A privateColumn says which of a table's torrents are private. The zero value is for a table without one.
type privateColumn struct {
	delimiter rune
	// It has the index at among so many.
	at, among int
}

// takeHeadings looks for the column in a line that has no key. That may be a comment, or have headings of which no
// other is known, since a private torrent must not depend on those.
func (c *privateColumn) takeHeadings(raw string) {
	if !strings.Contains(strings.ToLower(raw), "private") {
		return
	}
	for _, delimiter := range delimiters {
		cells := split(strings.TrimLeft(raw, "# "), delimiter)
		at := slices.IndexFunc(cells, privateHeading.MatchString)
		if at < 0 || len(cells) == 1 {
			continue
		}
		mayBeSentence := delimiter == ' ' || strings.HasPrefix(raw, "# ")
		if others := countUnknownHeadings(cells) - 1; !mayBeSentence || 2*others < len(cells) {
			*c = privateColumn{delimiter, at, len(cells)}
			return
		}
	}
}

// marks reports whether a row's torrent may be private. If the row has more cells than the headings or fewer, its mark
// may be as many places away. It is then public only if none of those says yes, and one says no.
func (c privateColumn) marks(raw string) bool {
	if c.delimiter == 0 {
		return false
	}
	cells := split(raw, c.delimiter)
	if len(cells) < c.among && c.delimiter != ' ' {
		cells = split(strings.ReplaceAll(raw, `"`, ""), c.delimiter) // Quotes in names may have joined some.
	}
	extra := len(cells) - c.among
	possible := cells[max(c.at+min(extra, 0), 0):min(c.at+max(extra, 0)+1, len(cells))]
	switch {
	case slices.ContainsFunc(possible, saysYes.MatchString):
		return true
	case extra <= 0:
		return c.at < len(cells) && !notPrivate.MatchString(cells[c.at])
	}
	possible = slices.DeleteFunc(possible, func(cell string) bool { return cell == "" })
	return len(possible) > 0 && !slices.ContainsFunc(possible, notPrivate.MatchString)
}
