package files

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// fingerprintOf goes by the file's index on NTFS and ReFS, since backups restore creation times. On FAT the index is
// only a place on the disk, which may change.
func fingerprintOf(path string) (Fingerprint, error) {
	file, err := os.Open(path)
	if err != nil {
		return Fingerprint{}, err
	}
	defer file.Close()
	handle := windows.Handle(file.Fd())
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(handle, &info); err != nil {
		return Fingerprint{}, err
	}
	var name [windows.MAX_PATH + 1]uint16
	// Some shares do not say.
	_ = windows.GetVolumeInformationByHandle(handle, nil, 0, nil, nil, nil, &name[0], uint32(len(name)))
	changed := fmt.Sprint(info.LastWriteTime.Nanoseconds())
	if kind := windows.UTF16ToString(name[:]); kind == "NTFS" || kind == "ReFS" {
		return Fingerprint{fmt.Sprintf("%d.%d", info.FileIndexHigh, info.FileIndexLow), changed}, nil
	}
	return Fingerprint{fmt.Sprint(info.CreationTime.Nanoseconds()), changed}, nil
}
