package lanternway

import (
	"testing"
)

func FuzzShelfMark(f *testing.F) {
	f.Add("c12fe1c06bba254a9dc9f519b335aa7c1367a88a.YQ")
	f.Fuzz(func(t *testing.T, cursor string) {
		mark, err := parseShelfMark(cursor)
		if err != nil || cursor == "" {
			return
		}
		if again, err := parseShelfMark(mark.String()); err != nil || again != mark {
			t.Errorf("%q comes back as %v (%v)", cursor, again, err)
		}
	})
}

func FuzzLabel(f *testing.F) {
	f.Add("cafe\u0301/v1")
	f.Fuzz(func(t *testing.T, text string) {
		label, err := parseLabel(text)
		if again, _ := parseLabel(label); err == nil && again != label {
			t.Errorf("%q is read as %q, and that as %q", text, label, again)
		}
	})
}
