package keylist

import (
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/lazy"
)

var (
	// A torrent is private if a cell under privateHeading says anything but no.
	privateHeading = lazy.Regexp(`(?i)^(is[ _-]?)?private\??$`)
	notPrivate     = lazy.Regexp(`(?i)^(|-|0([.,]0+)?|f|no?|none?|null|nan|\\N|nein|nee|fals(e|ch|o)|faux|public|n/?a)$`)
	saysYes        = lazy.Regexp(`(?i)^(yes|true|ja|wahr|waar|oui|vrai|s[iíì]|sim|vero|verdadei?ro)$`)
	// A name or another column may well have a briefYes too.
	briefYes, briefNo = lazy.Regexp(`(?i)^(-?1(\.0+)?|[txy])$`), lazy.Regexp(`^(.|0.*)?$`)
)

// A privateColumn says which of a table's torrents are private. The zero value is for a table without one.
type privateColumn struct {
	delimiter rune
	// It has the index at among so many.
	at, among int
	// afterName says that the name comes before it, which may have any number of delimiters in it.
	afterName bool
}

// takeHeadings looks for the column in a line that has no key. That may be a comment, or have headings of which no
// other is known, since a private torrent must not depend on those.
func (c *privateColumn) takeHeadings(raw string) {
	if !strings.Contains(strings.ToLower(raw), "private") {
		return
	}
	for _, delimiter := range delimiters {
		cells := split(strings.TrimLeft(raw, "# "), delimiter)
		at := slices.IndexFunc(cells, privateHeading().MatchString)
		if at < 0 || len(cells) == 1 {
			continue
		}
		mayBeSentence := delimiter == ' ' || (ignored().MatchString(strings.TrimSpace(raw)) && cells[0] != "")
		if others := countUnknownHeadings(cells) - 1; !mayBeSentence || 2*others < len(cells) {
			*c = privateColumn{delimiter, at, len(cells), slices.ContainsFunc(cells[:at], nameHeading().MatchString)}
			return
		}
	}
}

// marks reports whether a row's torrent may be private. Any cells beyond the headings are taken for the name's.
// That is a guess, so a row that does not fit may also say yes in any other cell in which its mark could be.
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
	at := c.at
	if c.afterName {
		at += max(extra, 0)
	}
	for at > c.at && cells[at] == "" && at == len(cells)-1 { // The row ends with a delimiter.
		at, cells = at-1, cells[:at]
	}
	var mark string
	if at < len(cells) {
		mark = cells[at]
	}
	mayBeBrief := briefNo().MatchString(mark) && slices.ContainsFunc(possible, briefYes().MatchString)
	return !notPrivate().MatchString(mark) || mayBeBrief || slices.ContainsFunc(possible, saysYes().MatchString)
}
