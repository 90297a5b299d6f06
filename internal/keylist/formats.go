package keylist

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway"
)

// ignored matches the lines that name nothing.
var ignored = regexp.MustCompile(strings.Join([]string{
	`^(#|;|//)`,                              // a comment
	`^[-=+|:,;"\s\x1a\x{feff}]*$`,            // a blank line, a rule under a heading, or an empty row
	"^```\\w*$",                              // a fence around text from a chat
	`^(Algorithm +: SHA(1|256)|Path +: .*)$`, // PowerShell's Format-List, around the hash
	`^sep=.$`,                                // Excel's note of its delimiter
	`^SHA(1|256) hash of .*:$`,               // certutil, before the hash
	`^CertUtil: -hashfile .* successfully\.$`,
	`^\d+ (keys?|of \d+ (saved|withdrawn))$`, // the totals of lanternway list, provide and withdraw
}, "|"))

// formats are the lines of programs whose names may have anything in them, even other hashes.
var formats = []struct {
	line *regexp.Regexp
	// unescape undoes what the program does to a name, if anything.
	unescape func(string) string
}{
	// lanternway list
	{regexp.MustCompile(`^(?P<key>\w+) +(?:un)?saved(?:  +(?P<name>.*))?$`), unquote},
	// lanternway provide and withdraw
	{regexp.MustCompile(`^(?:saved|published|withdrawn) (?P<key>\w{8,})(?: with \d+ receipts?| but not saved yet)?(?:: .*)?$`), nil},
	// lanternway find
	{regexp.MustCompile(`^(?P<key>\w+)  (?:not found|timed out|[[:xdigit:]]{64}  .* until \d)`), nil},
	// ipfs ls
	{regexp.MustCompile(`^(?P<key>(?:Qm|baf)\w+) +(?:\d+|-) +(?P<name>.+)$`), nil},
	// ipfs pin ls
	{regexp.MustCompile(`^(?P<key>\w+) (?:recursive|direct|indirect(?: through \w+)?)(?: +(?P<name>.*))?$`), nil},
	// ipfs add and ipfs pin add
	{regexp.MustCompile(`^added (?P<key>\w{8,})(?: (?P<name>.*))?$`), nil},
	{regexp.MustCompile(`^pinned (?P<key>\w+) (?:recursively|directly)$`), nil},
	// sha256sum and sha1sum, which begin the line with a backslash if they have escaped the name
	{regexp.MustCompile(`^(?P<key>[[:xdigit:]]{16,}) [ *](?P<name>.+)$`), nil},
	{regexp.MustCompile(`^\\(?P<key>[[:xdigit:]]{16,}) [ *](?P<name>.+)$`), unquote},
	// sha256sum --tag, the BSDs and OpenSSL
	{regexp.MustCompile(`^\\?(?P<function>[\w/-]+) ?\((?P<name>.*)\) ?= (?P<key>[[:xdigit:]]+)$`), nil},
	// PowerShell's Get-FileHash
	{regexp.MustCompile(`^(?P<function>SHA\d+|MD5) +(?P<key>[[:xdigit:]]{16,}\S*)(?: +(?P<name>.*))?$`), nil},
}

// ourFunction matches the names of the hash functions that keys are made with. Others have digests of the same length.
var ourFunction = regexp.MustCompile(`(?i)^(SHA-?1|SHA(2?-)?256)?$`)

// inKnownFormat reads a line if it has one of the formats.
func inKnownFormat(line string) (c lanternway.Content, known bool, err error) {
	for _, f := range formats {
		match := f.line.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		part := map[string]string{}
		for i, name := range f.line.SubexpNames() {
			part[name] = match[i]
		}
		if !ourFunction.MatchString(part["function"]) {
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
