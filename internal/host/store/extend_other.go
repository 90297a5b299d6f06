//go:build !linux

package store

import "os"

// extend adds zeros to a file, and takes the room for them on the disk.
func extend(file *os.File, from, to int64) error { return writeZeros(file, from, to) }
