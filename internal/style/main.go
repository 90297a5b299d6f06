// Command style holds new code to a few plain habits of syntax, which habits.go lists.
//
//	go run ./internal/style [DIR...]
//
// Run it from the root of the repository. It reads every Go file but the tests. Text that already broke a habit at
// the baseline commit is excused wherever it now stands, so old code can be moved freely, and is mended when it is
// next changed.
package main

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strings"
)

// baseline is the last commit that was written without this check.
const baseline = "29c9538a8cef16168452f05b89162382009f998d"

func main() {
	dirs := os.Args[1:]
	if len(dirs) == 0 {
		dirs = []string{"."}
	}
	if err := run(os.Stdout, baseline, dirs); err != nil {
		fmt.Fprintln(os.Stderr, "style:", err)
		os.Exit(1)
	}
}

// run prints the lapses under dirs that were not there at the commit, and fails if there are any.
func run(out io.Writer, commit string, dirs []string) error {
	excused, err := lapsesAt(commit)
	if err != nil {
		return err
	}
	lapses, err := lapsesUnder(dirs)
	if err != nil {
		return err
	}
	count := 0
	for _, l := range lapses {
		if !excused[l.fault] {
			fmt.Fprintf(out, "%s: %s\n", l.where, l.advice)
			count++
		}
	}
	if count > 0 {
		return fmt.Errorf("%d to mend; CONTRIBUTING.md has the habits", count)
	}
	return nil
}

func checked(path string) bool {
	if strings.HasSuffix(path, "_test.go") || strings.Contains(path, "testdata/") {
		return false
	}
	return strings.HasSuffix(path, ".go")
}

// lapsesUnder checks the files in the work tree that git tracks or would add.
func lapsesUnder(dirs []string) ([]lapse, error) {
	args := []string{"ls-files", "-z", "--cached", "--others", "--exclude-standard", "--"}
	paths, err := git(append(args, dirs...)...)
	if err != nil {
		return nil, err
	}
	var all []lapse
	for path := range strings.SplitSeq(string(paths), "\x00") {
		if !checked(path) {
			continue
		}
		source, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // It is deleted, and git has yet to be told.
		}
		if err != nil {
			return nil, err
		}
		lapses, err := check(path, source)
		if err != nil {
			return nil, err
		}
		all = append(all, lapses...)
	}
	return all, nil
}

func lapsesAt(commit string) (map[fault]bool, error) {
	archive, err := git("archive", "--format=tar", commit, "--", "*.go")
	if err != nil {
		return nil, fmt.Errorf("the history is needed to tell old code from new; try git fetch --unshallow: %w", err)
	}
	faults := map[fault]bool{}
	files := tar.NewReader(bytes.NewReader(archive))
	for {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return faults, nil
		}
		if err != nil {
			return nil, err
		}
		if !checked(header.Name) {
			continue
		}
		source, err := io.ReadAll(files)
		if err != nil {
			return nil, err
		}
		lapses, err := check(header.Name, source)
		if err != nil {
			return nil, err
		}
		for _, l := range lapses {
			faults[l.fault] = true
		}
	}
}

func git(args ...string) ([]byte, error) {
	out, err := exec.Command("git", args...).Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("git %s: %s", args[0], bytes.TrimSpace(failure.Stderr))
	}
	return out, err
}
