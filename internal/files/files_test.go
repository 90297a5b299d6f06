package files

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

var (
	someKey  = strings.Repeat("ab", 32)
	goodFile = `name = "books"
salt = "` + someKey + `"
puzzle = "argon2id"
memory_kib = 256
difficulty = 20
subnet_limit = 4
bootstrap = [
  "` + someKey + `@seed.example.org:7500",
  "` + someKey + `@[2001:db8::1]:7500",
]
`
)

func TestNetworkFileRoundTrip(t *testing.T) {
	full, err := parseNetwork("", []byte(goodFile))
	if err != nil || full.MaxLifetime != 48*time.Hour || full.Bootstrap[1].Host != "2001:db8::1" {
		t.Fatalf("got %+v, %v", full, err)
	}
	lab := Network{Rules: network.Rules{Name: `a "lab"`, MaxLifetime: 90 * time.Second, Private: true}, Bootstrap: full.Bootstrap}
	for _, n := range []Network{full, lab} {
		path := filepath.Join(t.TempDir(), NetworkName)
		if err := n.Write(path); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadNetwork(path); err != nil || !reflect.DeepEqual(got, n) {
			t.Errorf("wrote %+v, read %+v, %v", n, got, err)
		}
	}
}

func TestANetworkKeepsItsNameThoughAnEditorNormalisesTheFile(t *testing.T) {
	for _, name := range []string{"caf\u00e9", "cafe\u0301", "\ud55c \"a\\b\" $1 \U0001F3EE"} {
		for _, form := range []norm.Form{norm.NFC, norm.NFD} {
			path := filepath.Join(t.TempDir(), NetworkName)
			if err := (Network{Rules: network.Rules{Name: name, MaxLifetime: time.Hour}}).Write(path); err != nil {
				t.Fatal(err)
			}
			text, _ := os.ReadFile(path)
			if got, err := parseNetwork(path, form.Bytes(text)); err != nil || got.Name != name {
				t.Errorf("%+q has become %+q, %v", name, got.Name, err)
			}
		}
	}
}

func TestBadNetworkFileNamesTheLine(t *testing.T) {
	for _, c := range []struct {
		old, new string
		line     int
		says     string
	}{
		{`name = "books"`, `name = books`, 1, ""},
		{`name = "books"`, ``, 0, "needs a name"},
		{`salt = "ab`, `salt = "`, 2, "64 hex digits"},
		{`"argon2id"`, `"sha256"`, 3, "puzzle must be"},
		{`"argon2id"`, `"none"`, 3, "puzzle must be"},
		{`256`, `4000000`, 4, "memory_kib"},
		{`256`, `"lots"`, 4, "memory_kib cannot be"},
		{`subnet_limit = 4`, `raises = ["22 tomorrow"]`, 6, "a difficulty and a time"},
		{`subnet_limit = 4`, `raises = ["41 from 2030-01-31T00:00:00Z"]`, 6, "40 at most"},
		{`= 20`, `= 64`, 5, "difficulty"},
		{`= 20`, `= 300`, 5, ""},
		{`subnet_limit = 4`, `subnet_limit = -1`, 6, "subnet_limit"},
		{`subnet_limit = 4`, `max_lifetime = "2 days"`, 6, `such as "48h"`},
		{`subnet_limit = 4`, `max_lifetime = 48`, 6, "max_lifetime"},
		{`.org:7500`, `.org`, 8, "KEY@host:port"},
		{`ab@[`, `@[`, 9, "64 hex digits"},
	} {
		_, err := parseNetwork("net.toml", []byte(strings.Replace(goodFile, c.old, c.new, 1)))
		if bad, ok := errors.AsType[*Error](err); !ok || bad.Line != c.line || !strings.Contains(err.Error(), c.says) {
			t.Errorf("with %s: got %v, want line %d and %q", c.new, err, c.line, c.says)
		}
	}
}

func FuzzNetworkFile(f *testing.F) {
	f.Add([]byte(goodFile))
	f.Fuzz(func(t *testing.T, text []byte) {
		if n, err := parseNetwork("", text); err == nil && n.Check() != nil {
			t.Fatalf("accepted %+v", n)
		}
	})
}

func TestIdentityFileIsPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), IdentityName)
	want := Identity{network.ID{1}, identity.Secret{2}, 1<<63 | 3, 1<<47 | 4, false}
	// What a crash left behind must not lend its mode to the key.
	if err := errors.Join(os.WriteFile(path+".new", nil, 0o644), want.Write(path)); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadIdentity(path); err != nil || got != want {
		t.Fatalf("got %v, %v", got, err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadIdentity(path); runtime.GOOS != "windows" && (err == nil || !strings.Contains(err.Error(), "chmod 600")) {
		t.Fatalf("got %v for a key that the group can read", err)
	}
}

func TestFailedReplaceLeavesTheOldFile(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not", "yet")
	path := filepath.Join(dir, "file")
	if err := errors.Join(MakeFolder(dir), os.WriteFile(path, []byte("old"), 0o600)); err != nil {
		t.Fatal(err)
	}
	full := errors.New("no space")
	err := Replace(path, 0o600, func(f *os.File) error {
		_, err := f.WriteString("ne")
		return errors.Join(err, full)
	})
	text, _ := os.ReadFile(path)
	if names, _ := os.ReadDir(dir); !errors.Is(err, full) || string(text) != "old" || len(names) != 1 {
		t.Fatalf("got %v, %q and %v", err, text, names)
	}
}
