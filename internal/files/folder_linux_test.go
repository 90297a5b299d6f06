package files

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFolderThatCannotBeSyncedIsNoError(t *testing.T) {
	if err := SyncFolder("/proc"); err != nil { // It answers EINVAL, as some shared folders do.
		t.Error(err)
	}
}

// Tools that hand out secrets keep them in a folder that a service may enter, and not list.
func TestALinkedFileIsReadFromAFolderThatCannotBeListed(t *testing.T) {
	dir, secrets := t.TempDir(), t.TempDir()
	path, target := filepath.Join(dir, "link"), filepath.Join(secrets, "secret")
	folder, err := Hold(dir)
	if err = errors.Join(err, os.WriteFile(target, nil, 0o600), os.Symlink(target, path), os.Chmod(secrets, 0o100)); err != nil {
		t.Fatal(err)
	}
	defer folder.Release()
	read := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread gives up root's rights, and ends with the goroutine.
		dropped := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		_, err := Read(path)
		read <- errors.Join(dropped, err)
	}()
	if err := errors.Join(<-read, os.Chmod(secrets, 0o700)); err != nil {
		t.Error(err)
	}
}
