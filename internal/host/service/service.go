// Package service has the system run a node: launchd on macOS, and the service
// manager on Windows. On Linux the Debian package's systemd unit does that.
//
// Each system has three functions:
//
//   - Install has the system run this program with the given arguments, now and from then on, in
//     place of any earlier service. It returns what the user should know.
//   - Uninstall stops and removes the service, and leaves its data.
//   - Run calls a function, which must return when its context ends, and gives it somewhere to log to.
package service

import "errors"

// ErrNotInstalled is Uninstall's error if there is no service.
var ErrNotInstalled = errors.New("the service is not installed")
