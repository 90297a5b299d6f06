//go:build !linux

package udp

import (
	"errors"
	"syscall"
)

func checkBinding() error {
	return errors.New("only on Linux can a node be bound to an interface; use your VPN's kill switch instead")
}

func bindTo(int) func(_, _ string, _ syscall.RawConn) error {
	return func(_, _ string, _ syscall.RawConn) error { return checkBinding() }
}
