//go:build !linux

package devnet

import "syscall"

// diesWithParent is more than other systems offer.
func diesWithParent() *syscall.SysProcAttr { return nil }
