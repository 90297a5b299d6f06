//go:build !linux

package store

// hasWriter reports whether file is known to be open for writing. Only Linux tells.
func hasWriter(File) bool { return false }
