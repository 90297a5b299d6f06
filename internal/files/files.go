// Package files reads and writes the files that people handle: the network
// file, which a community shares, and a node's identity, config, token and names files.
package files

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternway/lanternway/internal/lazy"
)

// The names of the files in a data folder.
const (
	NetworkName  = "network.toml"
	IdentityName = "identity.toml"
	BlockedName  = "blocked.txt"
	NamesName    = "names.jsonl"
	PathsName    = "paths.jsonl"
	IPNSName     = "ipns.jsonl"
	CapName      = "upload-cap.json"
	LeasesName   = "leases.jsonl"
	FoundingName = "new-community"
	GivenName    = "given-link"
	LockName     = "lock"
)

// An Error says what is wrong with a file, and where.
type Error struct {
	Path string
	// Line counts from 1. It is 0 if the trouble is something that is missing.
	Line int
	Err  error
}

func (e *Error) Error() string {
	if e.Line == 0 {
		return fmt.Sprintf("%s: %v", e.Path, e.Err)
	}
	return fmt.Sprintf("%s, line %d: %v", e.Path, e.Line, e.Err)
}

func (e *Error) Unwrap() error { return e.Err }

func writeText(path string, perm os.FileMode, heading string, text []byte) error {
	return Replace(path, perm, func(f *os.File) error {
		if old, err := os.Stat(path); err == nil {
			_ = f.Chmod(old.Mode() & perm) // The umask must not lock its readers out. Some file systems have no modes.
		}
		_, err := fmt.Fprintf(f, "%s\n\n%s", heading, text)
		return err
	})
}

var wrongType = lazy.Regexp(`^cannot decode TOML (.+?) into`)

// decode refuses keys that v has no place for, since they are likely typos.
func decode(path string, text []byte, v any) error {
	unknown, err := decodeKnown(path, text, v)
	if len(unknown) > 0 {
		line, _ := unknown[0].Position()
		return &Error{path, line, fmt.Errorf("there is no setting called %q", strings.Join(unknown[0].Key(), "."))}
	}
	return err
}

// decodeKnown fills v, and returns the keys that it has no place for.
func decodeKnown(path string, text []byte, v any) (unknown []toml.DecodeError, _ error) {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if missing, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return missing.Errors, nil
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		what := strings.TrimPrefix(bad.Error(), "toml: ")
		// The library would go on to name our Go types.
		if m := wrongType().FindStringSubmatch(what); m != nil {
			what = fmt.Sprintf("%s cannot be this %s", strings.Join(bad.Key(), "."), m[1])
		} else if cause := likelyCause(text, line); cause != "" {
			what += ": " + cause
		}
		return nil, &Error{path, line, errors.New(what)}
	}
	if err != nil {
		return nil, &Error{Path: path, Err: err}
	}
	return nil, nil
}

// hex32 is 32 bytes that a file writes as 64 hex digits.
type hex32 [32]byte

func (h hex32) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

func (h *hex32) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(h) {
		return errors.New("expected 64 hex digits")
	}
	*h = hex32(b)
	return nil
}
