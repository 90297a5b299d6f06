package main

import (
	"os"
	"testing"
)

func TestAPasswordCanComeThroughAPipe(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func(stdin *os.File) { os.Stdin = stdin }(os.Stdin)
	defer r.Close()
	os.Stdin = r
	w.WriteString("two words\r\nand no more\n")
	w.Close()
	if password, err := askPassword("admin"); password != "two words" || err != nil {
		t.Errorf("the password is %q: %v", password, err)
	}
}
