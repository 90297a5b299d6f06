package share

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A Place is where a folder's files can be fetched. It is a [Nowhere], a [Base] or a [*Server].
type Place interface {
	addressesOf(sum folder.Sum, path string) ([]string, error)
	// route changes when all addresses do.
	route() string
	// renewed says that the files can be had while the share is not running, so that the node keeps them published.
	renewed() bool
	// local says whether the addresses show the node's IP, and at which port this process serves them, if it does.
	local() (bool, uint16)
}

// Nowhere is for files that nobody serves. Their records have the node's own address.
type Nowhere struct{}

func (Nowhere) addressesOf(folder.Sum, string) ([]string, error) { return nil, nil }
func (Nowhere) route() string                                    { return "" }
func (Nowhere) renewed() bool                                    { return true }
func (Nowhere) local() (bool, uint16)                            { return true, 0 }

// A Base is the URL at which another server has the folder.
type Base struct {
	// server is a multiaddr without a path, and prefix the path, which is escaped and is empty or ends in a slash.
	server, prefix string
	atNode         bool
}

// ParseBase reads an http:// or https:// URL. Its host may be 0.0.0.0, for the node's public address.
func ParseBase(text string) (Base, error) {
	a, err := lanternway.ParseAddress(text)
	if err == nil && lanternway.URLOf(a) == "" {
		err = errors.New("it must begin with http:// or https://")
	}
	if err != nil {
		return Base{}, err
	}
	var b Base
	if server, last := multiaddr.SplitLast(a); last.Code() == multiaddr.P_HTTP_PATH {
		a, b.prefix = server, strings.TrimSuffix(string(last.RawValue()), "/")+"/"
	}
	ip, _ := lease.SplitIP(a)
	b.server, b.atNode = a.String(), ip.IsUnspecified()
	return b, nil
}

// maxAddress is the most bytes that a record has for one.
const maxAddress = 255

// mustEscape matches what changes the meaning of a path, or is refused in one.
var mustEscape = regexp.MustCompile(`[\x00-\x1f\x7f%?#]`)

func (b Base) addressesOf(_ folder.Sum, path string) ([]string, error) {
	// Escapes make a name in Greek or Chinese three times as long. Readers add them, so a long path goes without.
	for _, escaped := range []string{
		(&url.URL{Path: path}).EscapedPath(), mustEscape.ReplaceAllStringFunc(path, url.PathEscape),
	} {
		a, err := multiaddr.NewMultiaddr(b.server + "/http-path/" + url.QueryEscape(b.prefix+escaped))
		if err != nil {
			return nil, err
		}
		if len(a.Bytes()) <= maxAddress {
			return []string{api.AddressText(a)}, nil
		}
	}
	return nil, fmt.Errorf("its URL is over the %d bytes that a record has for one; shorten its path, or use --listen",
		maxAddress)
}

func (Base) route() string           { return "" }
func (Base) renewed() bool           { return true }
func (b Base) local() (bool, uint16) { return b.atNode, 0 }

func httpAt(at netip.AddrPort) string {
	version := 6
	if at.Addr().Is4() {
		version = 4
	}
	return fmt.Sprintf("/ip%d/%v/tcp/%d/http", version, at.Addr(), at.Port())
}
