package keylist

import (
	"cmp"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/usertext"
)

// A table is what the lines so far have said about the rest.
type table struct {
	// begun says that there has been an entry.
	begun bool
	// headings are those of the columns, if a line has named them, and delimiter is what stood between them.
	headings  []string
	delimiter rune
	private   privateColumn
	signature signature
	// inReport says that the lines are Transmission's report on a torrent.
	inReport bool
	// lastRow has the cells of the last row with semicolons.
	lastRow []string
}

var (
	keyHeading = lazy.Regexp(
		`(?i)^((info|file)?[ _-]?hash(es|_?string)?([ _-]?v[12])?|sha-?(1|256)(sum)?|checksum|cids?|keys?|magnets?([ _-]?(link|ur[il]))?)$`)
	version2Heading = lazy.Regexp(`(?i)v2$`)
	nameHeading     = lazy.Regexp(`(?i)^(name|title|path|file([ _-]?name)?)$`)
	hashInReport    = lazy.Regexp(`^  (Hash( v[12])?|Magnet): `)
	// totalWord begins the first cell of a row of totals that is not empty.
	totalWord = lazy.Regexp(`(?i)^([\s,;|"]*)((grand |sub)?totals?|sum)\b:?`)
	// An amount is such as "1,5 GB", or none. Compiling it takes a megabyte, which few commands need.
	amount = lazy.Regexp(`^(\d[\d.,' ]{0,19}\pL{0,8})?$`)
	// partOfKey matches what is left of a damaged hash, CID or link.
	partOfKey = lazy.Regexp(`(?i)[[:alnum:]]{20}|magnet:`)
	// looksLikeAHash matches the start of one, however it is damaged.
	looksLikeAHash = lazy.Regexp(`^[[:xdigit:]]{16}`)
	// remark is a comment that cannot be part of a link's name, as "Part #2" can.
	remark = lazy.Regexp(`\s+#\s.*`)
	// restOfLink is what is left over when a delimiter in a magnet link's name has cut off one of its hashes.
	restOfLink = lazy.Regexp(`(?i)&(amp;)?xt(\.\d+)?=`)
	namedLink  = lazy.Regexp(`(?i)^magnet:\S*[?&]dn=`)
	// asText is how a spreadsheet is told that some digits are no number.
	asText = lazy.Regexp(`^(?:="(\w+)"|'(\w+))$`)
	// emphasized is a few words that Markdown shows in bold, in italics or as code.
	emphasized = lazy.Regexp("^[*_`]+([[:alnum:]][\\w ?-]{0,14}?)[*_`]+$")
	// trailingComment begins after blank space, since a URL may have a # in it.
	trailingComment = lazy.Regexp(`\s+(#|//)(\s.*|\w.*)?$`)
)

// delimiters separate the cells of a row. The last stands for any blank space.
const delimiters = "\t;,| "

// contentsIn returns nothing for a line that needs no key, such as a comment or a heading.
func (t *table) contentsIn(raw string) ([]lanternway.Content, error) {
	line := strings.TrimSpace(raw)
	t.inReport = t.inReport || raw == "GENERAL" || raw == "NAME"
	if t.inReport && hashInReport().MatchString(raw) {
		return nil, fmt.Errorf("%w: this is Transmission's report on a torrent, which may be private; give the torrent's file",
			lanternway.ErrInvalid)
	}
	isRow, err := t.beginsWithEmptyCell(line)
	passedOver := (!isRow && ignored().MatchString(line)) || t.isTotals(line)
	if err != nil || passedOver {
		return nil, err
	}
	// A tab at its start follows an empty cell.
	cellsBy := func(delimiter rune) []string {
		if delimiter == '\t' {
			return split(strings.TrimRight(raw, " \t"), delimiter)
		}
		return split(line, delimiter)
	}
	if c, known, err := inKnownFormat(line); known {
		return []lanternway.Content{c}, err
	}
	alone, notAKey := lanternway.ParseContent(withoutComment(line, remark()))
	// A magnet link's name may have delimiters in it, so it runs to the end of the line unless that is known to be a row.
	if notAKey == nil && t.delimiter == 0 && !hasSeveralCells(line) {
		return []lanternway.Content{alone}, nil
	}
	// Then a hash at its end may be a part of that name, or another item.
	if t.delimiter == 0 && !hasSeveralCells(line) && namedLink().MatchString(line) {
		return nil, notAKey
	}
	if strings.HasPrefix(line, "['") {
		line = strings.Trim(line, "[]") // It is a list as Python prints it.
	}
	for _, delimiter := range t.delimitersFor(line) {
		cells := cellsBy(delimiter)
		contents, err := t.contentsOf(cells, delimiter)
		if isRow := len(contents) > 0 || err != nil; isRow && !t.headsKeysAgain(cells, delimiter) {
			if delimiter == ';' {
				t.lastRow = cells
			}
			return contents, err
		}
		if areHeadings(cells, delimiter) && !t.lacksKey(cells, delimiter) {
			// The line may be a damaged row, so the earlier column of marks stays unless it names another.
			t.headings, t.delimiter = cells, delimiter
			t.private.takeHeadings(raw)
			return nil, nil
		}
	}
	return []lanternway.Content{alone}, notAKey
}

// beginsWithEmptyCell tells a row that begins with a semicolon from a comment, by where its key is.
func (t *table) beginsWithEmptyCell(line string) (bool, error) {
	if !strings.HasPrefix(line, ";") {
		return false, nil
	}
	cells := split(line, ';')
	switch {
	case t.delimiter == ';' && len(cells) <= len(t.headings):
		for i, cell := range cells {
			if keyHeading().MatchString(t.headings[i]) && partOfKey().MatchString(cell) {
				return true, nil
			}
		}
	case t.delimiter != 0, strings.HasPrefix(line, "; "), !slices.ContainsFunc(cells, isKey):
	case t.lastRow != nil:
		return len(cells) == len(t.lastRow) && slices.IndexFunc(cells, isKey) == slices.IndexFunc(t.lastRow, isKey), nil
	case !t.begun && strings.Contains(strings.Trim(line, ";"), ";"):
		return false, fmt.Errorf(`%w: the line may be a comment, or a row with an empty first cell; begin a comment `+
			`with #, or give the key's column the heading "hash"`, lanternway.ErrInvalid)
	}
	return false, nil
}

// withoutComment spares a pattern's search of a long line that has no comment's mark.
func withoutComment(line string, comment *regexp.Regexp) string {
	if !strings.Contains(line, "#") && !strings.Contains(line, "//") {
		return line
	}
	return comment.ReplaceAllString(line, "")
}

// shortestKey is the CID of nothing. A list may have a million shorter cells, and an error for each takes seconds.
const shortestKey = len("bafkqaaa")

// asKey reads a cell or a field that need not be a key.
func asKey(cell string) (c lanternway.Content, ok bool) {
	if len(cell) < shortestKey {
		return c, false
	}
	c, err := lanternway.ParseContent(cell)
	return c, err == nil
}

func isKey(cell string) bool {
	_, ok := asKey(cell)
	return ok
}

// isTotals reports whether a line is a table's row of totals: a word that says so, and otherwise only amounts.
func (t *table) isTotals(line string) bool {
	if t.delimiter == 0 || !totalWord().MatchString(line) {
		return false
	}
	cells := split(totalWord().ReplaceAllString(line, "$1"), t.delimiter)
	return !slices.ContainsFunc(cells, func(cell string) bool { return !amount().MatchString(cell) })
}

// mayBeTitle reports whether a line that has no key is a table's title, if headings follow it.
func (t *table) mayBeTitle(line string) bool {
	return !t.begun && t.headings == nil && !partOfKey().MatchString(line)
}

// hasOpenQuote reports whether a row goes on in the next line, as it does if a spreadsheet's cell has a line break.
func (t *table) hasOpenQuote(line string) bool {
	if t.delimiter == 0 || t.delimiter == ' ' || strings.Count(line, `"`)%2 == 0 {
		return false
	}
	open := strings.LastIndex(strings.ReplaceAll(line, `""`, "__"), `"`)
	return open == 0 || (open > 0 && rune(line[open-1]) == t.delimiter)
}

// hasSeveralCells reports whether a line that begins with a link surely goes on with something else.
func hasSeveralCells(line string) bool {
	return strings.Contains(line, "\t") || strings.Count(strings.ToLower(line), "magnet:") > 1
}

// areHeadings tells "Algorithm  Hash  Path" from a sentence about a hash by how many of the words are headings.
func areHeadings(cells []string, delimiter rune) bool {
	isSentence := delimiter == ' ' && 2*countUnknownHeadings(cells) >= len(cells)
	return slices.ContainsFunc(cells, keyHeading().MatchString) && !isSentence
}

func countUnknownHeadings(cells []string) int {
	isHeading := func(cell string) bool { return keyHeading().MatchString(cell) || nameHeading().MatchString(cell) }
	return len(slices.DeleteFunc(slices.Clone(cells), isHeading))
}

func (t *table) delimitersFor(line string) (candidates []rune) {
	for _, d := range string(t.delimiter) + delimiters {
		if d == ' ' || strings.ContainsRune(line, d) {
			candidates = append(candidates, d)
		}
	}
	return candidates
}

func split(line string, delimiter rune) (cells []string) {
	if delimiter == ' ' {
		return withoutEmphasis(strings.Fields(withoutComment(line, trailingComment())))
	}
	line = strings.TrimRight(line, " ")
	if strings.Contains(line, `"`) {
		cells = splitQuoted(line, delimiter)
	} else {
		cells = strings.Split(line, string(delimiter))
	}
	for i, cell := range cells {
		cells[i] = strings.TrimSpace(cell)
		if strings.ContainsAny(cell, `"'`) {
			cells[i] = asText().ReplaceAllString(cells[i], "$1$2")
		}
	}
	return withoutEmphasis(cells)
}

func splitQuoted(line string, delimiter rune) []string {
	row := csv.NewReader(strings.NewReader(line + string(delimiter)))
	row.Comma, row.LazyQuotes, row.TrimLeadingSpace = delimiter, true, delimiter != '\t'
	cells, _ := row.Read() // With lazy quotes, any line is a row.
	last := len(cells) - 1
	if cells[last] == "" {
		return cells[:last]
	}
	// Its quote is never closed, so the cell only begins with a quoted word, and has swallowed the rest.
	_, column := row.FieldPos(last)
	return append(cells[:last], strings.Split(line[column-1:], string(delimiter))...)
}

// withoutEmphasis takes Markdown's emphasis off the headings and marks among cells.
func withoutEmphasis(cells []string) []string {
	for i, cell := range cells {
		if !strings.ContainsAny(cell, "*_`") {
			continue
		}
		if plain := emphasized().ReplaceAllString(cell, "$1"); plain != cell && isWordOfTables(plain) {
			cells[i] = plain
		}
	}
	return cells
}

// isWordOfTables reports whether a cell is a heading that matters, or a mark of privacy, and so hardly a name.
func isWordOfTables(cell string) bool {
	words := []*regexp.Regexp{keyHeading(), nameHeading(), privateHeading(), notPrivate(), saysYes()}
	return slices.ContainsFunc(words, func(word *regexp.Regexp) bool { return word.MatchString(cell) })
}

// headsKeysAgain reports whether cells have a heading where the present table has its keys, as where lists were joined.
func (t *table) headsKeysAgain(cells []string, delimiter rune) bool {
	at := slices.IndexFunc(t.headings, keyHeading().MatchString)
	isHeaded := delimiter == t.delimiter && at < len(cells) && keyHeading().MatchString(cells[at])
	return isHeaded && !hasOneHeading(cells) && !slices.ContainsFunc(cells, partOfKey().MatchString)
}

// lacksKey reports whether cells are a row of the present table whose key is missing, whatever its name may be.
func (t *table) lacksKey(cells []string, delimiter rune) bool {
	if delimiter != t.delimiter || len(cells) != len(t.headings) {
		return false
	}
	isEmpty := cells[slices.IndexFunc(t.headings, keyHeading().MatchString)] == ""
	return isEmpty && hasOneHeading(cells)
}

// hasOneHeading reports whether just one of cells is a known heading, which a row may have by chance.
func hasOneHeading(cells []string) bool {
	return countUnknownHeadings(cells) == len(cells)-1 && !slices.ContainsFunc(cells, privateHeading().MatchString)
}

// contentsOf returns what a row names, which is nothing if no cell is a key.
func (t *table) contentsOf(cells []string, delimiter rune) (contents []lanternway.Content, _ error) {
	headed := delimiter == t.delimiter && delimiter != ' ' && len(cells) <= len(t.headings)
	words := make([]string, 0, len(cells))
	var name string
	var damage error
	for i, cell := range cells {
		if cell == "" {
			continue
		}
		if headed && !keyHeading().MatchString(t.headings[i]) {
			if nameHeading().MatchString(t.headings[i]) {
				name = cmp.Or(name, cell)
			}
			continue
		}
		if !headed && len(cell) < shortestKey {
			words = append(words, cell)
			continue
		}
		c, err := lanternway.ParseContent(cell)
		switch {
		case err == nil && headed:
			contents = append(contents, asNamed(t.headings[i], c))
		case err == nil:
			contents = append(contents, c)
		case headed, looksLikeAHash().MatchString(cell) && len(contents) == 0 && !strings.ContainsAny(cell, delimiters):
			damage = cmp.Or(damage, err)
		default:
			words = append(words, cell)
		}
	}
	// A name may look like a hash too. But if the cell where the key belongs is damaged, no other may stand in for it.
	noStandIn := headed || len(contents) == 0 || looksLikeAHash().MatchString(cells[0])
	switch {
	case damage != nil && noStandIn:
		return nil, damage
	case len(contents) > 0 && isCutInTwo(cells):
		return nil, fmt.Errorf("%w: a hash or a magnet link is cut in two; join it, and put it between double quotes",
			lanternway.ErrInvalid)
	case len(words) > 0 && differ(contents):
		return nil, fmt.Errorf(`%w: the line has several hashes among other text; keep only the one that is meant, `+
			`or give its column the heading "hash"`, lanternway.ErrInvalid)
	case delimiter == ' ' || len(words) == 1:
		name = cmp.Or(name, nameIn(words))
	}
	for i := range contents {
		contents[i].Name = cmp.Or(name, contents[i].Name)
	}
	return contents, nil
}

// asNamed returns c as the heading of its column or field has it. Of a version 2 info hash clients announce 40 digits.
func asNamed(heading string, c lanternway.Content) lanternway.Content {
	if !version2Heading().MatchString(heading) || len(c.Keys) != 1 {
		return c
	}
	if key, err := lanternway.ParseKey("urn:btmh:1220" + c.Keys[0].String()); err == nil {
		c.Keys = []lanternway.Key{key}
	}
	return c
}

// areSeveralRows reports whether lines that quotes would join have keys of their own. Then those quotes are in names.
func (t *table) areSeveralRows(lines []string) bool {
	keyed := 0
	for _, line := range lines {
		if len(lines) > 1 && slices.ContainsFunc(strings.Split(line, string(t.delimiter)), isKey) {
			keyed++
		}
	}
	return keyed > 1
}

// isCutInTwo reports whether a cell that passes for a key may be only the start of one.
func isCutInTwo(cells []string) bool {
	const sha1Digits, sha256Digits = 40, 64
	for i := 1; i < len(cells); i++ {
		_, err := hex.DecodeString(cells[i-1] + cells[i])
		halves := err == nil && len(cells[i-1]) == sha1Digits && len(cells[i]) == sha256Digits-sha1Digits
		if halves || (restOfLink().MatchString(cells[i]) && !strings.Contains(strings.ToLower(cells[i]), "magnet:")) {
			return true
		}
	}
	return false
}

// differ reports whether some of contents are not the same as the first.
func differ(contents []lanternway.Content) bool {
	return slices.ContainsFunc(contents, func(c lanternway.Content) bool { return c.Keys[0] != contents[0].Keys[0] })
}

// listMark is a bullet or a number before an item, or a dash before its name.
var listMark = lazy.Regexp(`^([-*•>–]|\d+[.)])$`)

// nameIn returns the words beside a key as its name, unless they are a label such as "Info Hash:".
func nameIn(words []string) string {
	for len(words) > 0 && listMark().MatchString(words[0]) {
		words = words[1:]
	}
	name := usertext.Unwrap(strings.Join(words, " "))
	name = strings.TrimRight(name, " :")
	if keyHeading().MatchString(name) {
		return ""
	}
	return name
}
