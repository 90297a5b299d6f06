//go:build linux

// Package netns makes the lab's network namespaces, for a whole program or for one thread. A namespace has no name and
// no way out, and the kernel removes it, with all its rules and mounts, when its last process ends.
package netns

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// marker is set in the environment of the program that runs inside.
const marker = "LANTERNWAY_LAB_NAMESPACE"

// Enter returns only inside a new namespace, with its loopback interface up and mounts of its own, or with an error. To
// get there it starts the program again with the same arguments and any more, and exits as that copy does.
func Enter(more ...string) error {
	if os.Getenv(marker) != "" {
		return raiseLoopback()
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// The copy is killed when the thread that started it ends, however that comes about.
	runtime.LockOSThread()
	inside := &exec.Cmd{
		Path: self, Args: slices.Concat(os.Args, more), Env: append(os.Environ(), marker+"=1"),
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, SysProcAttr: attributes(),
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	if err := inside.Start(); err != nil {
		return fmt.Errorf("cannot make a network namespace (%w); that takes root with CAP_SYS_ADMIN and CAP_NET_ADMIN, "+
			"or a system that allows unprivileged user namespaces", err)
	}
	go func() {
		for s := range signals {
			_ = inside.Process.Signal(s)
		}
	}()
	err = inside.Wait()
	if inside.ProcessState != nil && inside.ProcessState.Exited() {
		os.Exit(inside.ProcessState.ExitCode())
	}
	return fmt.Errorf("in the network namespace: %w", err)
}

// MountMemory makes a folder whose files are in memory, and are seen only inside the namespace.
func MountMemory(dir string) (unmount func() error, err error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=700"); err != nil {
		return nil, fmt.Errorf("cannot mount a tmpfs on %s: %w", dir, err)
	}
	return func() error { return unix.Unmount(dir, unix.MNT_DETACH) }, nil
}

// attributes make any other user the root of a user namespace, who may then own a network namespace.
func attributes() *syscall.SysProcAttr {
	a := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		a.Cloneflags |= syscall.CLONE_NEWUSER
		a.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		a.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return a
}

func raiseLoopback() error {
	lo, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	lo.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	if err := errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, lo), unix.Close(socket)); err != nil {
		return fmt.Errorf("cannot bring up the namespace's loopback interface (%w); that takes CAP_NET_ADMIN", err)
	}
	return nil
}
