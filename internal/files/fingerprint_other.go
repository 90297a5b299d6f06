//go:build unix && !linux && !darwin

package files

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fingerprintOf goes by the change time, which no call can set.
func fingerprintOf(path string) (Fingerprint, error) {
	var st unix.Stat_t
	err := unix.Stat(path, &st)
	return Fingerprint{fmt.Sprint(st.Ino), fmt.Sprint(st.Ctim.Nano())}, err
}
