package devnet

import "syscall"

// diesWithParent leaves no node behind even if the devnet is killed outright.
func diesWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
