package files

import "testing"

func TestAFolderThatCannotBeSyncedIsNoError(t *testing.T) {
	if err := SyncFolder("/proc"); err != nil { // It answers EINVAL, as some shared folders do.
		t.Error(err)
	}
}
