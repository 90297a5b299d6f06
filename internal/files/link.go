package files

import (
	"bytes"
	"compress/zlib"
	"encoding/base32"
	"errors"
	"io"
	"regexp"
	"strings"
)

// LinkPrefix begins every link.
const LinkPrefix = "lanternway:"

// maxLinkText bounds what a stranger's link can unpack to.
const maxLinkText = 64 << 10

// linkEncoding has only letters and digits, since chat programs take the underscores of base64 for emphasis.
var linkEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

var comments = regexp.MustCompile(`(?m)^# .*\n`)

// Link returns n on one line, with no character that a shell or a chat program would change. It is the network
// file itself, compressed, so a link can carry whatever a later release puts in that file.
func (n Network) Link() (string, error) {
	text, err := n.text()
	if err != nil {
		return "", err
	}
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	_, err = w.Write(comments.ReplaceAll(text, nil))
	err = errors.Join(err, w.Close())
	return LinkPrefix + linkEncoding.EncodeToString(packed.Bytes()), err
}

// IsLink reports whether s is meant as a link, rather than as a path or as the text of a network file.
func IsLink(s string) bool { return strings.HasPrefix(strings.TrimSpace(s), LinkPrefix) }

// ParseLink reads what Link wrote, even if a mail program has broken it into lines. What is wrong with it is an *Error.
func ParseLink(link string) (Network, error) { return parseLink("the link", link) }

func parseLink(path, link string) (Network, error) {
	encoded, ok := strings.CutPrefix(strings.Join(strings.Fields(link), ""), LinkPrefix)
	if !ok {
		return Network{}, &Error{Path: path, Err: errors.New("it is not a Lanternway link")}
	}
	text, err := unpack(encoded)
	if err != nil || len(text) == maxLinkText {
		return Network{}, &Error{Path: path, Err: errors.New("it is cut short or damaged; copy all of it again")}
	}
	return parseNetwork(path, text)
}

// unpack checks zlib's checksum, so a link that has lost its end cannot pass for a network with fewer settings.
func unpack(encoded string) ([]byte, error) {
	packed, err := linkEncoding.DecodeString(encoded)
	if err != nil {
		return nil, err
	}
	r, err := zlib.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, maxLinkText))
}
