package files

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"errors"
	"io"
	"regexp"
	"strings"
)

// LinkPrefix begins every link.
const LinkPrefix = "lanternway:"

// maxLinkText bounds what a stranger's link can unpack to.
const maxLinkText = 64 << 10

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
	return LinkPrefix + base64.RawURLEncoding.EncodeToString(packed.Bytes()), err
}

// IsLink reports whether s is meant as a link, rather than as a path or as the text of a network file.
func IsLink(s string) bool { return strings.HasPrefix(strings.TrimSpace(s), LinkPrefix) }

// ParseLink reads what Link wrote, even if a mail program has broken it into lines. What is wrong with it is an *Error.
func ParseLink(link string) (Network, error) { return parseLink("the link", link) }

func parseLink(path, link string) (Network, error) {
	encoded, ok := strings.CutPrefix(strings.Join(strings.Fields(link), ""), LinkPrefix)
	if !ok {
		return Network{}, &Error{Path: path, Err: errors.New("it must begin with " + LinkPrefix)}
	}
	// zlib ends with a checksum, so a link that has lost its end cannot pass for a network with fewer settings.
	r, err := zlib.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(encoded)))
	var text []byte
	if err == nil {
		text, err = io.ReadAll(io.LimitReader(r, maxLinkText))
	}
	if err != nil || len(text) == maxLinkText {
		return Network{}, &Error{Path: path, Err: errors.New("it is cut short or damaged; copy all of it again")}
	}
	return parseNetwork(path, text)
}
