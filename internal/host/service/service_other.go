//go:build !windows

package service

import (
	"context"
	"errors"
	"io"
	"os"
	"runtime"
)

// Install is described with the package.
func Install(args []string) (notes string, err error) {
	l, err := usersLaunchd()
	if err != nil {
		return "", err
	}
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	return "The node runs whenever you are logged in. Its log is " + l.log() + ".", l.install(append([]string{program}, args...))
}

// Uninstall is described with the package.
func Uninstall() error {
	l, err := usersLaunchd()
	if err != nil {
		return err
	}
	return l.uninstall()
}

// Run has nothing to add here, where a service is an ordinary process that is stopped by a signal.
func Run(ctx context.Context, run func(ctx context.Context, log io.Writer) error) error {
	return run(ctx, os.Stderr)
}

func usersLaunchd() (launchd, error) {
	if runtime.GOOS != "darwin" {
		return launchd{}, errors.New("this command is for macOS and Windows; here, use the Debian package or its systemd unit, as the guide to joining says")
	}
	if os.Getuid() == 0 {
		return launchd{}, errors.New("run this without sudo, since the node runs as you")
	}
	home, err := os.UserHomeDir()
	return launchd{home: home, uid: os.Getuid(), launchctl: launchctl}, err
}
