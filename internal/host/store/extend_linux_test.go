package store

import (
	"os"
	"path/filepath"
	"testing"
)

// fallocate says EINVAL for a length of 0, as some file systems do for any.
func TestAFileSystemThatCallsFallocateInvalidGetsZeros(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), Name))
	check(t, err)
	defer file.Close()
	check(t, extend(file, sector, sector))
}
