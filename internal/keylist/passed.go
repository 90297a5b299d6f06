package keylist

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/lazy"
)

// This file has the lines that give no key. A name may begin with anything, so none that could be a row goes unsaid.

// ErrComment marks a line that is passed over as the list's author most likely meant, though it may name something.
var ErrComment = errors.New("a comment or a heading that may name something")

// ErrMayBeRow is for a line that reads as a comment and as a row equally well.
var ErrMayBeRow = fmt.Errorf("%w: the line may be a comment, or a row whose name begins like one; "+
	`put the name between double quotes, or begin the comment with "# "`, lanternway.ErrInvalid)

var (
	// hasKey matches a hash, a CID or a link anywhere, also one that a spreadsheet has turned into a number.
	hasKey = lazy.Regexp(`(?i:magnet:)|\b([[:xdigit:]]{32,}|Qm\w{44}|(ba[fg]|k2)\w{50,}|[A-Z2-7]{32}|\d[.,]\d+E\+\d\d)\b`)
	// markedText is a comment's mark, and what follows it with no blank between.
	markedText = lazy.Regexp(`^(?:#+|;+|//+)([^\s#;/].*)`)
	// extension ends the name of a file, which may have gone since the list was made.
	extension = lazy.Regexp(`\.[[:alnum:]]{2,7}$`)
)

// whyPassedOver returns what to say of a line that has given no key, or nil if it surely names nothing.
func (t *table) whyPassedOver(line string) error {
	var text string
	if marked := markedText().FindStringSubmatch(line); marked != nil {
		text = marked[1]
	}
	at := hasKey().FindStringIndex(text)
	// A row that has been commented out has the mark before its key, or before its own empty first cell.
	isBeforeName := at != nil && at[0] > 0 && !isKey(text) && (line[0] != ';' || t.delimiter != ';')
	switch {
	case isBeforeName:
		return ErrMayBeRow
	case hasKey().MatchString(line), extension().MatchString(text):
		return ErrComment
	}
	return nil
}

// A signature is how far a signed list has come, as distributions publish their checksums. It is not checked.
type signature int

const (
	unsigned signature = iota
	inHeaders
	inMessage
	inSignature
	afterSignifyComment
)

// signatureLine matches base64, or a header such as "Hash: SHA256".
var signatureLine = lazy.Regexp(`^([\w+/=]*|[\w-]+: .*)$`)

// unwrap returns a line of the list as it was before it was signed, or reports that it is a part of the signature.
func (s *signature) unwrap(raw string) (line string, isArmour bool) {
	was, trimmed := *s, strings.TrimSpace(raw)
	fits := was != unsigned && signatureLine().MatchString(trimmed) && !isKey(trimmed)
	switch {
	case trimmed == "-----BEGIN PGP SIGNED MESSAGE-----":
		*s = inHeaders
	case trimmed == "-----BEGIN PGP SIGNATURE-----":
		*s = inSignature
	case trimmed == "-----END PGP SIGNATURE-----":
		*s = unsigned
	case strings.HasPrefix(raw, "untrusted comment: ") && !hasKey().MatchString(raw):
		*s = afterSignifyComment
	case was == afterSignifyComment:
		*s = unsigned
		return raw, fits
	case was == inHeaders && trimmed == "":
		*s = inMessage
	case was == inHeaders, was == inSignature:
		return raw, fits
	case was == inMessage:
		return strings.TrimPrefix(raw, "- "), false
	default:
		return raw, false
	}
	return raw, true
}
