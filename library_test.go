package lanternway

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/files"
)

func TestLibraryKeepsItsNamesAcrossARestart(t *testing.T) {
	t.Parallel()
	cfg := Config{Dir: t.TempDir(), Network: NewDevnet()}
	n := start(t, cfg)
	var keys []Key
	names := map[Key]string{keyNamed("never provided"): "a"}
	for i := range 10 {
		keys = append(keys, keyNamed(i))
		names[keyNamed(i)] = fmt.Sprint("file ", (9-i)/3) // Several keys have each name.
	}
	check(t, n.SetNames(names))
	check(t, n.ProvideAll(t.Context(), append(keys, keyNamed("nameless")), Offer{}))
	check(t, n.WithdrawAll(t.Context(), keys[:1]))
	check(t, n.Close())

	n = start(t, cfg)
	var got []string
	for page := (Library{}); len(got) == 0 || page.Next != ""; {
		var err error
		if page, err = n.Library(2, page.Next); err != nil || page.Total != 10 || len(page.Publications) != 2 {
			t.Fatalf("got %+v, %v", page, err)
		}
		for _, p := range page.Publications {
			got = append(got, p.Name)
		}
	}
	if want := []string{"", "file 0", "file 0", "file 0", "file 1", "file 1", "file 1", "file 2", "file 2", "file 2"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestANodeStartsThoughItsNamesCannotBeRead(t *testing.T) {
	t.Parallel()
	cfg := Config{Dir: t.TempDir(), Network: NewDevnet()}
	check(t, os.Mkdir(filepath.Join(cfg.Dir, files.NamesName), 0o700)) // Not even root can read that as a file.
	n := start(t, cfg)
	check(t, n.ProvideAll(t.Context(), []Key{keyNamed(1)}, Offer{}))
	expect(t, n.SetNames(map[Key]string{keyNamed(1): "a"}), ErrDisk)
	if page, err := n.Library(1, ""); err != nil || page.Total != 1 {
		t.Errorf("its library is %+v, with %v", page, err)
	}
}

// So many keys rest, have their names on disk, and are sorted there. Without a folder each page takes a pass instead.
func TestALargeLibraryIsListedInOrderAfterARestart(t *testing.T) {
	t.Parallel()
	cfg := Config{Dir: t.TempDir(), Network: NewDevnet()}
	n := start(t, cfg)
	var keys []Key
	var want []shelfMark
	names := map[Key]string{}
	for i := range 30_000 {
		name := []string{"", "plain ", `"quoted":"\`, "é <&>\n"}[i%4] + fmt.Sprint(i%5000)
		keys, want, names[keyNamed(i)] = append(keys, keyNamed(i)), append(want, shelfMark{name, keyNamed(i)}), name
	}
	const withdrawn = 2000
	check(t, n.SetNames(names))
	check(t, n.ProvideAll(t.Context(), keys, Offer{}))
	check(t, n.WithdrawAll(t.Context(), keys[:withdrawn]))
	check(t, n.Close())
	want = slices.SortedFunc(slices.Values(want[withdrawn:]), shelfMark.compare)

	n = start(t, cfg)
	for _, dir := range []string{cfg.Dir, filepath.Join(cfg.Dir, "missing")} {
		n.dir = dir
		var got []shelfMark
		for cursor := ""; len(got) == 0 || cursor != ""; {
			page, err := n.SearchLibrary("", 10_000, cursor)
			if err != nil || page.Total != len(want) {
				t.Fatalf("a total of %d, and the error %v", page.Total, err)
			}
			for _, p := range page.Publications {
				got = append(got, shelfMark{p.Name, p.Key})
			}
			cursor = page.Next
		}
		if !slices.Equal(got, want) {
			t.Errorf("sorting in %s lists %d keys of %d, or others, or in another order", dir, len(got), len(want))
		}
	}
}

func TestNamesThatWaitForAnotherCallAreWritten(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Dir: t.TempDir(), Network: NewDevnet()})
	n.naming <- struct{}{}
	time.AfterFunc(1500*time.Millisecond, func() { <-n.naming })
	check(t, n.SetNames(map[Key]string{keyNamed(0): "film"}))
}

func TestANameOutlastsATrimThatComesBeforeItsOffer(t *testing.T) {
	n := start(t, Config{Network: NewDevnet()})
	for round := range 60 { // That is enough for a trim.
		names := map[Key]string{}
		for i := range 100 {
			names[keyNamed(round, i)] = "never provided"
		}
		check(t, n.SetNames(names))
		if round > 0 && n.Name(keyNamed(round-1, 0)) == "" {
			t.Fatalf("a name is forgotten in round %d, one call after it was given", round)
		}
	}
	if n.Name(keyNamed(0, 0)) != "" {
		t.Error("the names have not been trimmed")
	}
}
