package main

import (
	"os"
	"testing"
)

func TestAPasswordMayComeFromAFileAsNotepadSavesIt(t *testing.T) {
	defer func(stdin *os.File) { os.Stdin = stdin }(os.Stdin)
	for _, saved := range []string{"a b\n", "\xef\xbb\xbfa b\r\n", "\xff\xfea\x00 \x00b\x00\r\x00\n\x00"} {
		r, w, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		w.WriteString(saved)
		w.Close()
		os.Stdin = r
		if got, err := askPassword("ann"); got != "a b" {
			t.Errorf("%q gives %q, %v", saved, got, err)
		}
		r.Close()
	}
}
