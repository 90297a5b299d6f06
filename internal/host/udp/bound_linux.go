package udp

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func checkBinding() error { return nil }

// bindTo needs no privilege since Linux 5.7.
func bindTo(device int) func(_, _ string, c syscall.RawConn) error {
	return func(_, _ string, c syscall.RawConn) error {
		var refusal error
		err := c.Control(func(fd uintptr) {
			refusal = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, device)
		})
		return errors.Join(err, os.NewSyscallError("binding to the interface", refusal))
	}
}
