package folder

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestAnEditThroughAMemoryMapOnTmpfsIsNoticed(t *testing.T) {
	const memory = "/dev/shm"
	var system unix.Statfs_t
	if unix.Statfs(memory, &system) != nil || system.Type != unix.TMPFS_MAGIC {
		t.Skip(memory, "is no tmpfs")
	}
	t.Parallel()
	dir, err := os.MkdirTemp(memory, "lanternway-") //nolint:usetesting // The file system matters.
	s := &scene{T: t, dir: dir, index: filepath.Join(t.TempDir(), "index")}
	s.check(err)
	defer os.RemoveAll(dir)
	s.write("a", "before")
	s.start()
	s.awaitTruth()
	s.check(s.Close())

	file, err := os.OpenFile(s.at("a"), os.O_RDWR, 0)
	s.check(err)
	text, err := unix.Mmap(int(file.Fd()), 0, len("before"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	s.check(err)
	copy(text, "edited")
	s.check(unix.Munmap(text))
	s.check(file.Close())

	s.start()
	defer s.Close()
	s.await("it knows the file", func() bool { return len(s.known()) == 1 })
	knownbug.Shows(t, "mapped-edit", !maps.Equal(s.known(), s.truth()), "it has the sum from before the edit")
}
