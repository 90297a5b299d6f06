package usertext

import (
	"strings"
	"testing"
)

func FuzzText(f *testing.F) {
	for _, seed := range []string{"\xff\xfea\x00\r\x00\n\x00", "\ufeff<\"a\">.", "«\u200ba»"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, saved string) {
		text, _ := ReadAll(strings.NewReader(saved))
		if bare := Unwrap(text); !strings.Contains(text, bare) || Unwrap(bare) != bare {
			t.Errorf("%q is unwrapped to %q", text, bare)
		}
		Word(text)
	})
}
