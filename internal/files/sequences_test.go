package files

import (
	"path/filepath"
	"testing"
	"time"
)

func TestASequenceOfAnEarlierReleaseStandsAndGainsItsExpiry(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), IPNSName), time.Unix(1_800_000_000, 0)
	open := func() *Sequences {
		s, err := ReadSequences(path)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	if err := open().file.Add(map[string]string{"name": "5 1700000000"}); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ seen, want Sequence }{
		{Sequence{4, now.Add(time.Hour)}, Sequence{Number: 5}},
		{Sequence{5, now.Add(time.Hour)}, Sequence{5, now.Add(time.Hour + time.Second)}},
		{Sequence{5, now.Add(time.Minute)}, Sequence{5, now.Add(time.Hour + time.Second)}},
		{Sequence{6, now.Add(time.Minute)}, Sequence{6, now.Add(time.Minute + time.Second)}},
	} {
		if _, err := open().Raise("name", c.seen, now); err != nil {
			t.Fatal(err)
		}
		if got := open().Highest("name"); got.Number != c.want.Number || !got.Expires.Equal(c.want.Expires) {
			t.Errorf("after %v it is %v, want %v", c.seen, got, c.want)
		}
	}
}
