package main

import (
	"os"
	"strings"
	"testing"
)

func program(body string) []byte { return []byte("package p\n\nfunc f() {\n" + body + "\n}\n") }

func TestEachHabitIsHeldAndPlainCodePasses(t *testing.T) {
	long := strings.Repeat("x", maxLine)
	for body, want := range map[string]string{
		"if a && b && c {}":                 "",
		"if a && b && c && d {}":            manyTerms,
		"for a && !(b || c || d) {}":        manyTerms,
		"switch { case a || b || c || d: }": manyTerms,
		"ready := a && b && c && d":         "",
		"return a || b && c":                mixed,
		"return a && b || c":                mixed,
		"return (a && b) || c":              "",
		"if tick(); done {}":                sideEffect,
		"if n++; n > 3 {}":                  sideEffect,
		"if s.last = now; late {}":          sideEffect,
		"if v, err = g(); err != nil {}":    sideEffect,
		"if _, err = g(); err != nil {}":    "",
		"if v, ok := m[k]; ok {}":           "",
		"// " + long:                        longLine,
		"// " + strings.Repeat("é", 100):    "",
		`return errors.New("` + long + `")`: "",
	} {
		lapses, err := check("p.go", program(body))
		if err != nil {
			t.Fatal(err)
		}
		got := ""
		for _, l := range lapses {
			got += l.advice
		}
		if got != want {
			t.Errorf("%s\n got %q\nwant %q", body, got, want)
		}
	}
}

func TestOldCodeMayBeMovedButNotAddedTo(t *testing.T) {
	t.Chdir(t.TempDir())
	do := func(args ...string) {
		if _, err := git(args...); err != nil {
			t.Fatal(err)
		}
	}
	do("init")
	os.WriteFile("old.go", program("if tick(); done {}"), 0o600)
	do("add", ".")
	do("-c", "user.name=test", "-c", "user.email=test@example.org", "-c", "commit.gpgsign=false", "commit", "-m", "old")

	os.Remove("old.go")
	os.WriteFile("moved.go", program("for {\n\tif tick();  done {}\n}"), 0o600)
	var out strings.Builder
	if err := run(&out, "HEAD", []string{"."}); err != nil {
		t.Errorf("moved code is refused: %v\n%s", err, &out)
	}
	os.WriteFile("new.go", program("if tock(); done {}"), 0o600)
	if err := run(&out, "HEAD", []string{"."}); err == nil || out.String() != "new.go:4:4: "+sideEffect+"\n" {
		t.Errorf("new code got %v\n%s", err, &out)
	}
}
