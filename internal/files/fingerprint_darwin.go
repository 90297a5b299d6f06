package files

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// fingerprintOf goes by the inode number on Apple's file systems, since backups restore birth times. Others renumber
// their files at each mount.
func fingerprintOf(path string) (Fingerprint, error) {
	var st unix.Stat_t
	var fs unix.Statfs_t
	err := errors.Join(unix.Stat(path, &st), unix.Statfs(path, &fs))
	if kind := unix.ByteSliceToString(fs.Fstypename[:]); kind == "apfs" || kind == "hfs" {
		return Fingerprint{fmt.Sprint(st.Ino), fmt.Sprint(st.Mtim.Nano())}, err
	}
	return Fingerprint{fmt.Sprint(st.Btim.Nano()), fmt.Sprint(st.Ctim.Nano())}, err
}
