// Package report shows the checker's report to people and to programs: as a summary for a terminal, as report.json,
// as report.html, a page with charts that needs no other file, and as figures.txt, which is small enough to commit.
package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lanternway/lanternway/lab/check"
)

// The names of the files that Write makes.
const (
	JSONName    = "report.json"
	HTMLName    = "report.html"
	FiguresName = "figures.txt"
)

// Write saves the three files in the folder dir, which it makes if need be.
func Write(dir string, r *check.Report) error {
	var data, html bytes.Buffer
	enc := json.NewEncoder(&data)
	enc.SetEscapeHTML(false)
	enc.SetIndent("", "  ")
	if err := enc.Encode(r); err != nil {
		return fmt.Errorf("encoding the report: %w", err)
	}
	plain, err := figures(r)
	if err != nil {
		return fmt.Errorf("listing the figures: %w", err)
	}
	if err := page.Execute(&html, viewOf(r)); err != nil {
		return fmt.Errorf("drawing the report: %w", err)
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return fmt.Errorf("making the folder for the report: %w", err)
	}
	for name, content := range map[string][]byte{JSONName: data.Bytes(), HTMLName: html.Bytes(), FiguresName: plain} {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o644); err != nil { //nolint:gosec // A report is for sharing.
			return fmt.Errorf("writing the report: %w", err)
		}
	}
	return nil
}
