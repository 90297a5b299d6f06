package files

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Root rewrites the service's network file for a raise.
func TestARewrittenFileStaysReadableUnderAStrictUmask(t *testing.T) {
	path := filepath.Join(t.TempDir(), NetworkName)
	defer syscall.Umask(syscall.Umask(0o022))
	for range 2 {
		if err := writeText(path, 0o644, "", nil); err != nil {
			t.Fatal(err)
		}
		syscall.Umask(0o077)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o644 {
		t.Errorf("the file is %v, with error %v", info, err)
	}
}
