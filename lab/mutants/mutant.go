package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A mutant is a deliberate weakening of the node, with the scenario that must catch it.
type mutant struct {
	name  string
	edits []edit
	// scenario names a file in the folder scenarios, beside this one.
	scenario string
	// symptom is how the run must fail: "violations.RULE", or a field that the scenario's [expect] bounds. A run that
	// fails only in some other way does not show that the lab can see this weakness.
	symptom string
}

// An edit replaces old, which must occur exactly once in the file, with new.
type edit struct{ file, old, new string }

func (m mutant) scenarioFile(root string) string {
	return filepath.Join(root, "lab", "mutants", "scenarios", m.scenario+".toml")
}

// apply returns the new text of each file that m edits, by its path from root. It writes nothing.
func (m mutant) apply(root string) (map[string]string, error) {
	texts := map[string]string{}
	for _, e := range m.edits {
		text, edited := texts[e.file]
		if !edited {
			original, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, fmt.Errorf("it no longer applies: %w; rewrite its edit in lab/mutants/list.go", err)
			}
			text = string(original)
		}
		if n := strings.Count(text, e.old); n != 1 {
			return nil, fmt.Errorf("it no longer applies: %s has %q %d times instead of once; rewrite its edit in lab/mutants/list.go", e.file, e.old, n)
		}
		texts[e.file] = strings.Replace(text, e.old, e.new, 1)
	}
	return texts, nil
}

// build compiles the lab with m's edits into dir, and returns the program. The edited files are copies in dir, which the
// compiler reads in place of the originals, so the source tree is never touched.
func (m mutant) build(ctx context.Context, root, dir string) (program string, err error) {
	texts, err := m.apply(root)
	if err != nil {
		return "", err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return "", err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	files := map[string][]byte{}
	for file, text := range texts {
		// The suffix keeps "go vet ./..." from taking the copies for a package.
		name := strings.ReplaceAll(file, "/", "-") + ".txt"
		files[name], overlay.Replace[file] = []byte(text), filepath.Join(dir, name)
	}
	if files["overlay.json"], err = json.Marshal(overlay); err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return "", err
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			return "", err
		}
	}

	program = filepath.Join(dir, "lanternway-lab")
	compiler := exec.CommandContext(ctx, "go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "./cmd/lanternway-lab")
	compiler.Dir = root
	if output, err := compiler.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not compile: %w\n%s", err, output)
	}
	return program, nil
}
