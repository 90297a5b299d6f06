package lanternway

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/usertext"
)

// Content is what a hash, a CID or a link names.
type Content struct {
	// Keys has at least one key. A hybrid torrent has two, and its version 1 info hash comes first.
	Keys []Key
	// Name is what the link calls it, if anything.
	Name string
}

// maxContentKeys bounds the lookups and publishes that one link can ask for.
const maxContentKeys = 8

// maxLink is room for a magnet link with hundreds of trackers. maxWord is room for the longest CID or address in any
// base. Base 58 takes time with the square of its length, so nothing longer is decoded.
const maxLink, maxWord = 1 << 20, 2048

// ParseContent reads a name for some content, as it comes out of a browser, a mail or another program:
//
//   - a SHA-256 or SHA-1 hash in hex, which may be in groups, or follow a label such as sha256: or urn:btih:
//   - a BitTorrent info hash in base32
//   - a CID, alone or as /ipfs/CID, ipfs://CID or the URL of a gateway
//   - a magnet link
//
// Quotes or brackets around it, and the full stop of a sentence, are ignored.
func ParseContent(s string) (c Content, err error) {
	if key, ok := hexKey(s); ok {
		return Content{Keys: []Key{key}}, nil
	}
	if len(s) > maxLink {
		return Content{}, invalid(fmt.Errorf("a key or a link may have %d bytes at most", maxLink))
	}
	text := undoEscapes(usertext.Clean(s))
	switch scheme, rest, _ := strings.Cut(text, ":"); strings.ToLower(scheme) {
	case "magnet":
		c, err = parseMagnet(rest)
	case "http", "https", "ipfs", "ipns", "dweb":
		c, err = parseURL(usertext.TrimPunctuation(joinLines(text)), false)
	default:
		c.Keys = make([]Key, 1)
		c.Keys[0], err = parseWord(usertext.TrimPunctuation(text))
	}
	switch {
	case errors.Is(err, errNoKey):
		return Content{}, invalid(fmt.Errorf("%.80q is %w", s, err))
	case err != nil:
		return Content{}, invalid(err)
	}
	return c, nil
}

var errNoKey = errors.New("not 64 or 40 hex digits, a CID or a magnet link")

var (
	// escapedLink begins a link that was copied out of another's query.
	escapedLink = lazy.Regexp(`(?i)^(magnet|ipfs|https?)%3a`)
	// embeddedLink is a link in Markdown or HTML.
	embeddedLink = lazy.Regexp(`(?is)^(?:\[.*\]\((\w+:\S+)\)\.?$|<?a\s[^>]*href=["']([^"']+)["'])`)
	// lineBreak is where a mail program has wrapped a line, and perhaps quoted the next.
	lineBreak = lazy.Regexp(`[ \t]*[\r\n][\s>]*`)
	// label says what kind of hash follows, as magnet links, Docker and GitHub do.
	label = lazy.Regexp(`(?i)^(?:(?:urn:)?(btih|btmh|sha-?256|sha-?1)[:=]\s*|0x)`)
	// hexGroups are digits in groups, as certutil, OpenSSL and some BitTorrent clients show them.
	hexGroups = lazy.Regexp(`^(?:[[:xdigit:]]{2}){1,4}(?:[ :\x{a0}](?:[[:xdigit:]]{2}){1,4})+$`)
	allHex    = lazy.Regexp(`^[[:xdigit:]]+$`)
	// secondLink is another link or hash after a magnet link, which would pass for a part of its name or its tracker.
	secondLink = lazy.Regexp(
		`(?i)magnet:/*\?|[^:\s]\s+(ipfs://|\S*/ipfs/)?([[:xdigit:]]{40}|[[:xdigit:]]{64}|Qm\w{44}|baf\w{50,})(\s|$)`)
	// topicName is xt, or xt.1 and so on where a link has several.
	topicName = lazy.Regexp(`^xt(\.\d+)?$`)
)

// undoEscapes returns the link that text holds, if it is one inside another kind of text.
func undoEscapes(text string) string {
	if m := embeddedLink().FindStringSubmatch(text); m != nil {
		text = m[1] + m[2]
	}
	if escapedLink().MatchString(text) {
		text = unescape(text)
	}
	return strings.ReplaceAll(text, "&amp;", "&")
}

// unescape leaves text as it is if it is not validly escaped, as a name with "100%" in it often is not.
func unescape(text string) string {
	if plain, err := url.QueryUnescape(text); err == nil {
		return plain
	}
	return text
}

func joinLines(text string) string {
	if !strings.ContainsAny(text, "\r\n") {
		return text
	}
	return lineBreak().ReplaceAllString(text, "")
}

// parseWord reads a hash or a CID that is not inside a link.
func parseWord(word string) (Key, error) {
	if path, ok := strings.CutPrefix(word, "/"); ok {
		return parseIPFSPath(path)
	}
	if m := label().FindStringSubmatch(word); m != nil {
		word = word[len(m[0]):]
		if strings.HasPrefix(strings.ToLower(m[1]), "bt") {
			return parseInfoHash(m[1], word)
		}
		if strings.HasSuffix(m[1], "256") && len(word) < 2*sha256.Size {
			return Key{}, fmt.Errorf("%w: it is cut short", errNoKey)
		}
	}
	if hexGroups().MatchString(word) {
		word = strings.NewReplacer(" ", "", ":", "", "\u00a0", "").Replace(word)
	}
	if key, ok := hexKey(word); ok {
		return key, nil
	}
	if c, err := decodeCID(word); err == nil {
		return keyOfCID(c)
	}
	// Some MD5 sums would pass for base32.
	if allHex().MatchString(word) {
		return Key{}, fmt.Errorf("%w: it has %d digits", errNoKey, len(word))
	}
	if key, ok := base32Key(word); ok {
		return key, nil
	}
	if strings.Contains(word, "...") || strings.Contains(word, "…") {
		return Key{}, fmt.Errorf("%w: it has been shortened for display", errNoKey)
	}
	return Key{}, errNoKey
}

var errIPNSName = errors.New(`an IPNS name is not a hash; "ipfs resolve" gives the CID that it stands for`)

// keyOfCID refuses the CID of a libp2p key, which is how Kubo prints an IPNS name.
func keyOfCID(c cid.Cid) (Key, error) {
	if c.Type() == cid.Libp2pKey {
		return Key{}, errIPNSName
	}
	return keyOfMultihash(c.Hash())
}

func decodeCID(text string) (cid.Cid, error) {
	if len(text) > maxWord {
		return cid.Undef, errNoKey
	}
	return cid.Decode(text)
}

func hexKey(digits string) (Key, bool) {
	digest, err := hex.DecodeString(digits)
	if err != nil {
		return Key{}, false
	}
	return digestKey(digest)
}

func base32Key(text string) (Key, bool) {
	digest, err := base32.StdEncoding.DecodeString(strings.ToUpper(text))
	if err != nil || len(text) != 32 {
		return Key{}, false
	}
	return digestKey(digest)
}

// parseInfoHash reads the hash of a btih or a btmh. Of a version 2 hash, clients announce the first 20 bytes (BEP 52),
// and a tracker cannot tell those from a version 1 hash.
func parseInfoHash(kind, text string) (Key, error) {
	const sha256Multihash, v1Digits, v2Digits = "1220", 40, 64
	var key Key
	switch digits, isSHA256 := strings.CutPrefix(text, sha256Multihash); {
	case strings.EqualFold(kind, "btmh"):
		if isSHA256 && len(digits) == v2Digits && allHex().MatchString(digits) {
			key, _ = hexKey(digits[:v1Digits])
		}
	case len(text) == v1Digits:
		key, _ = hexKey(text)
	case !allHex().MatchString(text):
		key, _ = base32Key(text)
	}
	if key == (Key{}) {
		return key, fmt.Errorf("the hash after %s: is cut short or damaged; copy all of it again", strings.ToLower(kind))
	}
	return key, nil
}

// parseMagnet reads what follows "magnet:". It splits the query itself, since [url.ParseQuery] drops every
// parameter with a semicolon or a bare percent sign, and names have both.
func parseMagnet(link string) (c Content, err error) {
	link = joinLines(link)
	// A mail's plain text has a link twice, as LINK<LINK>.
	if first, second, twice := strings.Cut(link, "<magnet:"); twice && strings.TrimSpace(first)+">" == second {
		link = strings.TrimSpace(first)
	}
	// A list may repeat a link's own hash after it.
	if i := strings.LastIndexByte(link, ' '); i > 0 && len(link)-i > 40 && strings.Contains(link[:i], "btih:"+link[i+1:]) {
		link = strings.TrimSpace(link[:i])
	}
	mayHaveAnother := strings.ContainsAny(link, " \t\f") || strings.Contains(strings.ToLower(link), "magnet:")
	if mayHaveAnother && secondLink().MatchString(link) {
		return c, errors.New("that is a list of several links or hashes; give them one at a time")
	}
	var version2 []Key
	for parameter := range strings.SplitSeq(strings.TrimLeft(link, "/? "), "&") {
		name, value, _ := strings.Cut(parameter, "=")
		name, value = strings.ToLower(strings.TrimSpace(name)), unescape(value)
		if name == "dn" && c.Name == "" {
			c.Name = value
		}
		kind, hash, _ := strings.Cut(strings.TrimPrefix(strings.ToLower(value), "urn:"), ":")
		if !topicName().MatchString(name) || (kind != "btih" && kind != "btmh") {
			continue
		}
		hash, _, _ = strings.Cut(hash, "#")
		key, err := parseInfoHash(kind, strings.TrimSuffix(usertext.Word(hash), "/"))
		if err != nil {
			return c, fmt.Errorf("in the magnet link, %w", err)
		}
		if kind == "btih" {
			c.Keys = appendNew(c.Keys, key)
		} else {
			version2 = appendNew(version2, key)
		}
		if len(c.Keys)+len(version2) > maxContentKeys {
			return c, fmt.Errorf("a magnet link may have %d hashes at most", maxContentKeys)
		}
	}
	c.Keys = appendNew(c.Keys, version2...)
	if len(c.Keys) == 0 {
		return c, errors.New("the magnet link has no valid xt=urn:btih: or xt=urn:btmh: hash")
	}
	return c, nil
}

func appendNew(keys []Key, more ...Key) []Key {
	for _, key := range more {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// parseURL reads an IPFS URL, or that of a gateway, which has the CID in its path or as its first subdomain.
func parseURL(text string, redirected bool) (Content, error) {
	u, err := url.Parse(text)
	if err != nil {
		return Content{}, errNoKey
	}
	path := strings.TrimPrefix(u.Path, "/")
	switch labels := strings.Split(u.Host, "."); {
	case isNamespace(u.Host) && u.Scheme != "http" && u.Scheme != "https":
		path = u.Host + u.Path
	case isNamespace(u.Scheme):
		path = u.Scheme + "/" + u.Host + u.Opaque + u.Path
	case len(labels) > 2 && isNamespace(labels[1]) && len(labels[0]) > maxHostLabel:
		path = labels[1] + "/" + labels[0] + u.Path
	}
	key, err := parseIPFSPath(path)
	if errors.Is(err, errNoKey) {
		// Mail services send every link through a page of their own, with the real one in the query.
		for _, name := range []string{"url", "q", "u"} {
			if inner := u.Query().Get(name); strings.Contains(inner, ":/") && !redirected {
				return parseURL(inner, true)
			}
		}
		err = fmt.Errorf("%w: the node fetches nothing, so download the file or the torrent first", errNoKey)
	}
	return Content{Keys: []Key{key}, Name: u.Query().Get("filename")}, err
}

// maxHostLabel tells a CID from the name of a machine, as in gateway.ipfs.io.
const maxHostLabel = 20

func isNamespace(s string) bool { return strings.EqualFold(s, "ipfs") || strings.EqualFold(s, "ipns") }

// parseIPFSPath reads ipfs/CID.
func parseIPFSPath(path string) (Key, error) {
	namespace, rest, _ := strings.Cut(path, "/")
	root, within, _ := strings.Cut(rest, "/")
	c, err := decodeCID(root)
	switch {
	case strings.EqualFold(namespace, "ipns"):
		return Key{}, errIPNSName
	case !isNamespace(namespace) || err != nil:
		return Key{}, errNoKey
	case strings.Trim(within, "/") != "":
		return Key{}, fmt.Errorf(`%.80q is inside the folder %s; give that CID alone, or the one that "ipfs resolve" prints`,
			within, root)
	}
	return keyOfCID(c)
}
