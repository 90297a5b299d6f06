package main

import (
	"strings"
	"testing"
)

func TestABarFitsItsTerminal(t *testing.T) {
	const text = "hashing: 197.4 MB of 629.1 MB, 1 file to go, about 1 second left"
	for columns := 1; columns < 120; columns++ {
		line := barOf(-0.5, text, columns)
		if len(line) >= columns || (columns >= 80 && !strings.HasSuffix(line, text)) {
			t.Errorf("in %d columns it is %q", columns, line)
		}
	}
}
