package keylist

import (
	"strings"
	"unicode"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/lazy"
)

// sha256sum begins a line with a backslash if it has escaped the name. No editor writes that, so such a line is read
// byte for byte. Any other may have been retyped, and its name is tidied.
var (
	escapedLine = lazy.Regexp(`^\\(?P<key>[[:xdigit:]]{16,}) [ *](?P<name>.+)$`)
	escapes     = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	unescapes   = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
	// likeAState matches the names that would make a line pass for one of another format.
	likeAState = lazy.Regexp(`^((un)?saved|not found|timed out|unknown|\d+ online|[[:xdigit:]]{64}  )`)
)

// SumLine returns a line that both "sha256sum -c" and [Read] take for exactly that name.
func SumLine(sum, name string) string {
	isTidied := name != strings.TrimFunc(name, unicode.IsSpace) || name != asTyped(name) || likeAState().MatchString(name)
	if escaped := escapes.Replace(name); isTidied || escaped != name {
		return `\` + sum + "  " + escaped + "\n"
	}
	return sum + "  " + name + "\n"
}

// asEscaped reads a line if it has that form.
func asEscaped(line string) (e Entry, isEscaped bool) {
	match := escapedLine().FindStringSubmatch(line)
	if match == nil {
		return e, false
	}
	e.Content, e.Err = lanternway.ParseContent(match[1])
	e.Name = unescapes.Replace(match[2])
	return e, true
}
