package files

import (
	"bytes"
	"compress/zlib"
	"encoding/base32"
	"errors"
	"io"
	"strings"

	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/usertext"
)

// LinkPrefix begins every link.
const LinkPrefix = "lanternway:"

// maxLinkText bounds what a stranger's link can unpack to.
const maxLinkText = 64 << 10

// linkEncoding has only letters and digits, since chat programs take the underscores of base64 for emphasis.
var linkEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

var comments = lazy.Regexp(`(?m)^# .*\n`)

// Link returns n on one line, with no character that a shell or a chat program would change. It is the network
// file itself, compressed, so a link can carry whatever a later release puts in that file.
func (n Network) Link() (string, error) {
	text, err := n.text()
	if err != nil {
		return "", err
	}
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_, err = w.Write(comments().ReplaceAll(text, nil))
	err = errors.Join(err, w.Close())
	return LinkPrefix + linkEncoding.EncodeToString(packed.Bytes()), err
}

var (
	// linkStart finds the prefix and the zlib header that follows it, which is "pco" in base32. A double click
	// selects a link without its prefix, and a long word that begins with the header is one too.
	linkStart = lazy.Regexp(`(?i)lanternway:[\s/>]*pco|\bpco[a-z2-7]{30}`)
	// linkArgument tells a link, however damaged, from a path that has "lanternway:" in some folder's name.
	linkArgument = lazy.Regexp(`(?i)^[^/\\]*(lanternway(:|%3a)|\bpco[a-z2-7]{30})`)
	// escapes are what URLs and HTML mail make of the blank space in a link.
	escapes = lazy.Regexp(`(?i)%[0-9a-f]{2}|&(nbsp|gt|shy);|<w?br ?/?>`)
	// notBase32 is everything else that a link may have picked up.
	notBase32 = lazy.Regexp(`[^a-z2-7]+`)
)

// maxLinks is how many links one text is searched for. A mail may quote the same one a few times.
const maxLinks = 16

// IsLink reports whether s is meant as a link, rather than as a path.
func IsLink(s string) bool { return linkArgument().MatchString(usertext.Clean(s)) }

func holdsLink(text string) bool {
	return IsLink(text) || linkStart().MatchString(usertext.Clean(text))
}

// ParseLink reads what Link wrote, out of whatever text surrounds it. The link may be in any case, and a mail program
// may have broken it into lines and quoted those. What is wrong with it is an *Error.
func ParseLink(text string) (Network, error) { return parseLink("the link", text) }

func parseLink(path, text string) (Network, error) {
	text = strings.ReplaceAll(strings.ToLower(usertext.Clean(text)), "%3a", ":")
	text = escapes().ReplaceAllString(text, " ")
	var found []byte
	for _, at := range linkStart().FindAllStringIndex(text, maxLinks) {
		switch unpacked, err := unpack(strings.TrimPrefix(text[at[0]:], LinkPrefix)); {
		case err != nil:
		case found != nil && !bytes.Equal(found, unpacked):
			return Network{}, &Error{Path: path, Err: errors.New("there are several links in it; keep only the newest")}
		default:
			found = unpacked
		}
	}
	if found == nil {
		return Network{}, &Error{Path: path, Err: errors.New("it is cut short or damaged; copy all of it again")}
	}
	return parseNetwork(path, found)
}

// unpack reads the link that text begins with. A zlib stream marks its own end, so whatever follows it does no harm.
// It also has a checksum, so a link that has lost a part cannot pass for a network with other settings.
func unpack(text string) ([]byte, error) {
	encoded := notBase32().ReplaceAllString(text, "")
	// The words that follow a link may leave a last character that completes no byte.
	whole := linkEncoding.EncodedLen(linkEncoding.DecodedLen(len(encoded)))
	packed, err := linkEncoding.DecodeString(encoded[:whole])
	if err != nil {
		return nil, err
	}
	r, err := zlib.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	unpacked, err := io.ReadAll(io.LimitReader(r, maxLinkText))
	if len(unpacked) == maxLinkText {
		return nil, errors.New("too long")
	}
	return unpacked, err
}
