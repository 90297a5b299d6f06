package files

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func saved(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFilesSavedOnWindowsReadAsCleanOnes(t *testing.T) {
	want, _ := parseNetwork("", []byte(goodFile))
	link, _ := want.Link()
	for how, encoding := range map[string]interface{ String(string) (string, error) }{
		"UTF-8 with a mark": unicode.UTF8BOM.NewEncoder(),
		"UTF-16":            unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder(),
		"big-endian":        unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder(),
	} {
		save := func(text string) string {
			text, _ = encoding.String(strings.ReplaceAll(text, "\n", "\r\n"))
			return saved(t, text)
		}
		for _, text := range []string{goodFile, link + "\n"} {
			if got, err := ReadNetwork(save(text)); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the network is %+v, %v", how, got, err)
			}
		}
		if got, err := Token(save("ABCDEFGHIJKLMNOPQRSTUVWXYZ\n")); got != "ABCDEFGHIJKLMNOPQRSTUVWXYZ" {
			t.Errorf("%s: the token is %q, %v", how, got, err)
		}
		var got string
		err := ReadConfig(save("# Zoë\ndata = 'C:\\Zoë'\n"), func(_, value string) error { got = value; return nil })
		if got != `C:\Zoë` {
			t.Errorf("%s: the setting is %q, %v", how, got, err)
		}
	}
}

func TestAFileThatAnEditorHasSpoiltGetsAnErrorThatNamesTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		`data = "C:\Users\ann"`: "single quotes",
		`data = "C:\temp\node"`: "single quotes",
		`data = “here”`:         "curly quotes",
		"data\u00a0= 'here'":    "no-break space",
		"data = 'Zo\xeb'":       "not in UTF-8",
		"d\x00a\x00t\x00a\x00":  "UTF-16",
		`{\rtf1\ansi data}`:     "rich text",
	} {
		err := ReadConfig(saved(t, text), func(string, string) error { return nil })
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, want a word of %q", text, err, cause)
		}
	}
}

func TestALinkIsReadAsItComesOutOfABrowserAMailOrAPhone(t *testing.T) {
	want, _ := parseNetwork("", []byte(goodFile))
	link, _ := want.Link()
	bare := strings.TrimPrefix(link, LinkPrefix)
	wrapped := func(gap string) string { return regexp.MustCompile(`.{60}`).ReplaceAllString(link, "${0}"+gap) }
	for _, text := range []string{
		bare, "L" + link[1:], strings.ToUpper(link), "Lanternway: P" + bare[1:], "lanternway://" + bare + "/", "lanternway%3A" + bare,
		"<" + link + ">", "“" + link + "”.", link + ".", "lanternway node " + link,
		wrapped(" "), "> " + wrapped("\r\n> "), wrapped("=\r\n"), wrapped("%20"), wrapped("\u200b"), wrapped("\u00ad"), wrapped("-\n"),
		"Subject: Lanternway: our link\n\nHello,\n" + wrapped("\n") + "\n\nSee you\nAnn\n\n> " + link,
	} {
		if got, err := ParseLink(text); err != nil || !IsLink(text) || !reflect.DeepEqual(got, want) {
			t.Errorf("%q is %+v, %v", text, got, err)
		}
		if got, err := ReadNetwork(saved(t, text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("a file with %q is %+v, %v", text, got, err)
		}
	}

	other := want
	other.Name = "other"
	otherLink, _ := other.Link()
	if _, err := ParseLink(link + "\n> " + otherLink); err == nil || !strings.Contains(err.Error(), "several links") {
		t.Errorf("two links give %v", err)
	}
	if got, err := ReadNetwork(saved(t, "# was "+otherLink+"\n"+goodFile)); err != nil || got.Name != want.Name {
		t.Errorf("a link in a comment gives %+v, %v", got, err)
	}
	if IsLink("/backup/lanternway:old/network.toml") {
		t.Error("a path is a link")
	}
}
