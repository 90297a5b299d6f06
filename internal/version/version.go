// Package version says which build of Lanternway this is.
package version

import "runtime/debug"

// release is set by the linker in "make release".
var release string

// String returns the release, or else what the go command knew of the source.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
