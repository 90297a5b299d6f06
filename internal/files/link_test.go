package files

import (
	"bytes"
	"compress/zlib"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var laterFile = `raises = ["22 from 2030-01-31T01:00:00+01:00"]
peers = ["` + someKey + `@192.0.2.1:7500"]
colour = "red"
` + goodFile + `
[relays]
limit = 3
[[moderators]]
name = "ann"
`

func TestALinkHasTheWholeFile(t *testing.T) {
	n, err := parseNetwork("", []byte(laterFile))
	if unknown := slices.Sorted(maps.Keys(n.Unknown)); err != nil || !slices.Equal(unknown, []string{"colour", "moderators", "relays"}) {
		t.Fatalf("it does not know %v: %v", unknown, err)
	}
	if plain, _ := parseNetwork("", []byte(goodFile)); n.ID() != plain.ID() || n.FinalDifficulty() != 22 {
		t.Error("a raise or an unknown setting has founded another network")
	}
	link, err := n.Link()
	if err != nil {
		t.Fatal(err)
	}
	for _, pasted := range []string{link, " " + link[:70] + "\r\n" + link[70:] + "\n"} {
		if got, err := ParseLink(pasted); err != nil || !reflect.DeepEqual(got, n) {
			t.Errorf("wrote %+v, read %+v, %v", n, got, err)
		}
	}
	for i := range link {
		if _, err := ParseLink(link[:i]); err == nil {
			t.Errorf("%d characters of %d pass for a link", i, len(link))
		}
	}
}

func TestALinkCannotUnpackWithoutBound(t *testing.T) {
	var packed bytes.Buffer
	w := zlib.NewWriter(&packed)
	w.Write([]byte(goodFile + strings.Repeat("\n", maxLinkText)))
	w.Close()
	if _, err := ParseLink(LinkPrefix + linkEncoding.EncodeToString(packed.Bytes())); err == nil {
		t.Error("it was taken")
	}
}

// Whatever a stranger's link has, passing it on must not change the settings that we know.
func FuzzPassingALinkOn(f *testing.F) {
	f.Add(laterFile)
	f.Add(`"x\n# y" = """` + "\n# z\nprivate = true\n" + `"""` + "\n" + goodFile)
	f.Fuzz(func(t *testing.T, text string) {
		n, err := parseNetwork("", []byte(text))
		if err != nil {
			return
		}
		link, err := n.Link()
		if err != nil {
			t.Fatal(err)
		}
		got, err := ParseLink(link)
		if err != nil || got.ID() != n.ID() || got.Private != n.Private || !slices.Equal(got.Raises, n.Raises) || len(got.Unknown) != len(n.Unknown) {
			t.Fatalf("wrote %+v, read %+v, %v", n, got, err)
		}
	})
}
