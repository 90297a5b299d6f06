package files

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
)

// An Identity is what an identity file says.
type Identity struct {
	// Network is the only one in which the identity's work counts.
	Network  network.ID
	Secret   identity.Secret
	Position keyspace.Point
	// Stamp is 0 until a raise of the difficulty asks for more work than the key has.
	Stamp identity.Stamp
	// Unused says that the identity was minted with nobody to join through, and has never met another peer. Only the file
	// that was written so says it, since a copy may be from before the peer met any.
	Unused bool
}

// ID returns the public part of i.
func (i Identity) ID() identity.ID { return identity.ID{Key: i.Secret.Key(), Position: i.Position} }

// ReadIdentity reads an identity file. Like ssh, it refuses one that other
// users can get at. What is wrong with the file is an *Error.
func ReadIdentity(path string) (Identity, error) {
	info, err := stat(path)
	if err != nil {
		return Identity{}, err
	}
	if info.Mode()&0o077 != 0 && keepsModes(filepath.Dir(path)) {
		return Identity{}, &Error{Path: path, Err: fmt.Errorf("other users can get at this secret key; run: chmod 600 %s", path)}
	}
	file, err := Open(path, os.O_RDONLY)
	if err != nil {
		return Identity{}, err
	}
	return identityOf(path, file)
}

// keyIn returns the key in an identity file, or zero if that cannot be read. It is for the check that Open makes.
func keyIn(path string) identity.Key {
	if file, err := os.Open(path); err == nil {
		if self, err := identityOf(path, file); err == nil {
			return self.Secret.Key()
		}
	}
	return identity.Key{}
}

func identityOf(path string, file *os.File) (Identity, error) {
	defer file.Close()
	text, err := textOf(path, file)
	if err != nil {
		return Identity{}, err
	}
	var f identityFile
	if err := decode(path, text, &f); err != nil {
		return Identity{}, err
	}
	position, err := strconv.ParseUint(f.Position, 16, 64)
	if err != nil || f.Key != identity.Secret(f.Secret).Key() {
		return Identity{}, &Error{Path: path, Err: errors.New("it is damaged; restore it from a backup, or remove it to become a new peer")}
	}
	found, err := FingerprintOf(path)
	unused := err == nil && found.Birth != "" && bytes.Contains(text, []byte(unusedMark(found)))
	return Identity{network.ID(f.Network), identity.Secret(f.Secret), keyspace.Point(position), f.Stamp, unused}, nil
}

// keepsModes reports whether a file in dir can be made private. On FAT, and on some shares, all files have one mode.
func keepsModes(dir string) bool {
	if runtime.GOOS == "windows" {
		return false
	}
	private, err := os.CreateTemp(dir, ".mode")
	if err != nil {
		return true
	}
	defer os.Remove(private.Name())
	defer private.Close()
	info, err := private.Stat()
	return err != nil || info.Mode()&0o077 == 0
}

// Write replaces the file at path with i, for only its user to read.
func (i Identity) Write(path string) error { return Replace(path, 0o600, i.write) }

func (i Identity) write(file *os.File) error {
	f := identityFile{hex32(i.Network), i.Secret.Key(), i.Position.String(), hex32(i.Secret), i.Stamp}
	text, err := toml.Marshal(f)
	if err != nil {
		return err
	}
	heading := "# A Lanternway identity. Keep it secret: whoever has it can publish as this peer.\n"
	if i.Unused {
		own, err := FingerprintOf(file.Name())
		if err != nil {
			return err
		}
		heading += unusedMark(own)
	}
	_, err = fmt.Fprintf(file, "%s\n%s", heading, text)
	return err
}

// unusedMark returns the line by which a file says that its identity is unused. It is a comment, so that readers of the
// four settings need not know it.
func unusedMark(of Fingerprint) string {
	return "# It founds a community if this is still file " + of.Birth + ".\n"
}

type identityFile struct {
	Network  hex32          `toml:"network"`
	Key      identity.Key   `toml:"key"`
	Position string         `toml:"position"`
	Secret   hex32          `toml:"secret"`
	Stamp    identity.Stamp `toml:"stamp,omitempty"`
}
