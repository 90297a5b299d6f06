// Package version says which build of Lanternway this is.
package version

import (
	"regexp"
	"runtime/debug"
	"strings"
)

// latest is the first version in CHANGELOG.md. packaging/release reads it from here.
const latest = "v0.3.0"

// release is set by the linker in "make release".
var release string

// String returns the release, or else what the go command knew of the source.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return ofModule(info.Main.Version)
	}
	return ofModule("")
}

// untagged matches the version that the go command makes up for a commit with no tag before it.
var untagged = regexp.MustCompile(`^v0\.0\.0-\d{14}-([0-9a-f]{8})[0-9a-f]*(\+dirty)?$`)

func ofModule(version string) string {
	if m := untagged.FindStringSubmatch(version); m != nil {
		return latest + "+g" + m[1] + strings.ReplaceAll(m[2], "+", ".")
	}
	if !strings.HasPrefix(version, "v") {
		return latest + "+devel"
	}
	return version
}
