package files

import (
	"fmt"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lanternway/internal/lazy"
)

var nameLine = lazy.Regexp(`(?m)^name = .*$`)

// withStableName spells the name in a network file's text so that it survives any editor. A network's ID is a hash of
// the name's bytes, and some editors and mail programs compose or decompose accents.
func withStableName(text []byte, name string) []byte {
	if norm.NFC.String(name) == name && norm.NFD.String(name) == name {
		return text
	}
	line := []byte(`name = "`)
	for _, r := range name {
		printable := ' ' <= r && r <= '~'
		switch {
		case r > 0xffff:
			line = fmt.Appendf(line, `\U%08X`, r)
		case !printable, r == '"', r == '\\':
			line = fmt.Appendf(line, `\u%04X`, r)
		default:
			line = append(line, byte(r))
		}
	}
	at := nameLine().FindIndex(text)
	return fmt.Appendf(nil, `%s%s"%s`, text[:at[0]], line, text[at[1]:])
}
