//go:build !linux

package store

// extend adds zeros to a file, and takes the room for them on the disk.
func extend(file File, from, to int64) error { return writeZeros(file, from, to) }
