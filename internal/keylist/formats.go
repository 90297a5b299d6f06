package keylist

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/lazy"
)

// ignored matches the lines that name nothing.
var ignored = lazy.Regexp("^(?:" + strings.Join([]string{
	`(#|;|//)`,                              // a comment
	`[-=+|:,;"\s\x1a\x{feff}]*$`,            // a blank line, a rule under a heading, or an empty row
	"```\\w*$",                              // a fence around text from a chat
	`(Algorithm +: SHA(1|256)|Path +: .*)$`, // PowerShell's Format-List, around the hash
	`sep=.$`,                                // Excel's note of its delimiter
	`SHA(1|256) hash of .*:$`,               // certutil, before the hash
	`CertUtil: -hashfile .* successfully\.$`,
	`\d+ (keys?|of \d+ (saved|withdrawn))$`, // the totals of lanternway list, provide and withdraw
}, "|") + ")")

// formats are the lines of programs whose names may have anything in them, even other hashes.
var formats = []struct {
	line func() *regexp.Regexp
	// unescape undoes what the program does to a name, if anything.
	unescape func(string) string
}{
	// lanternway list and rare
	{lazy.Regexp(`^(?P<key>\w+) +(?:un)?saved(?:  +(?P<name>.*))?$`), unquote},
	{lazy.Regexp(`^(?P<key>\w+)  (?:\d+ online|unknown)(?:  (?P<name>.*))?$`), unquote},
	// lanternway provide and withdraw
	{lazy.Regexp(`^(?:saved|published|withdrawn) (?P<key>\w{8,})(?: with \d+ receipts?| but not saved yet)?(?:: .*)?$`), nil},
	// lanternway find
	{lazy.Regexp(`^(?P<key>\w+)  (?:not found|timed out|[[:xdigit:]]{64}  .* until \d)`), nil},
	// sha256sum and sha1sum, with a backslash first if they have escaped the name. A hash may begin with "baf" too.
	{lazy.Regexp(`^(?P<key>[[:xdigit:]]{16,}) [ *](?P<name>.+)$`), nil},
	{escapedLine, unescapes.Replace},
	// ipfs ls
	{lazy.Regexp(`^(?P<key>(?:Qm|baf)\w+) +(?:\d+|-) +(?P<name>.+)$`), nil},
	// ipfs pin ls
	{lazy.Regexp(`^(?P<key>\w+) (?:recursive|direct|indirect(?: through \w+)?)(?: +(?P<name>.*))?$`), nil},
	// ipfs add and ipfs pin add
	{lazy.Regexp(`^added (?P<key>\w{8,})(?: (?P<name>.*))?$`), nil},
	{lazy.Regexp(`^pinned (?P<key>\w+) (?:recursively|directly)$`), nil},
	// sha256sum --tag, the BSDs and OpenSSL
	{lazy.Regexp(`^\\?(?P<function>[\w/-]+) ?\((?P<name>.*)\) ?= (?P<key>[[:xdigit:]]+)$`), nil},
	// PowerShell's Get-FileHash
	{lazy.Regexp(`^(?P<function>SHA\d+|MD5) +(?P<key>[[:xdigit:]]{16,}\S*)(?: +(?P<name>.*))?$`), nil},
}

// ourFunction matches the names of the hash functions that keys are made with. Others have digests of the same length.
var ourFunction = lazy.Regexp(`(?i)^(SHA-?1|SHA(2?-)?256)?$`)

// maxFormatLine is room for a key and the longest path, with every byte of that escaped.
const maxFormatLine = 32 << 10

// inKnownFormat reads a line if it has one of the formats.
func inKnownFormat(line string) (c lanternway.Content, known bool, err error) {
	if len(line) > maxFormatLine {
		return c, false, nil
	}
	for _, f := range formats {
		match := f.line().FindStringSubmatch(line)
		if match == nil {
			continue
		}
		part := map[string]string{}
		for i, name := range f.line().SubexpNames() {
			part[name] = match[i]
		}
		if !ourFunction().MatchString(part["function"]) {
			return c, true, fmt.Errorf("%w: a key is a SHA-256 or SHA-1 hash, and this is %.20s",
				lanternway.ErrInvalid, part["function"])
		}
		if f.unescape != nil {
			part["name"] = f.unescape(part["name"])
		}
		c, err = lanternway.ParseContent(part["key"])
		c.Name = cmp.Or(part["name"], c.Name)
		return c, true, err
	}
	return c, false, nil
}

func unquote(name string) string {
	if plain, err := strconv.Unquote(`"` + name + `"`); err == nil {
		return plain
	}
	return name
}
