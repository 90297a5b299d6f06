package files

import (
	"io/fs"
	"os"
	"path/filepath"
)

// Tentatively calls prepare, which makes the file or folder at path if it is missing. undo removes what that has made,
// with the folders above it. It is for a start that is refused, since they may be on the bare mount point of a disk.
//
// undo leaves a folder that has files, a file that has grown, and whatever a mount has put at the same path.
func Tentatively(path string, prepare func() error) (undo func(), _ error) {
	var missing []string
	for p := path; Absent(p) && p != filepath.Dir(p); p = filepath.Dir(p) {
		missing = append(missing, p)
	}
	if err := prepare(); err != nil {
		return func() {}, err
	}
	made := make([]fs.FileInfo, len(missing))
	for i, p := range missing {
		made[i], _ = stat(p) // What is not there is the same as no file.
	}
	return func() {
		for i, p := range missing {
			found, _ := stat(p)
			if os.SameFile(found, made[i]) && (found.IsDir() || found.Size() == made[i].Size()) {
				_ = os.Remove(p) // A folder that has files stays.
			}
		}
	}, nil
}
