//go:build !linux

package child

import "os/exec"

// dieWithParent is more than other systems offer.
func dieWithParent(*exec.Cmd) {}
