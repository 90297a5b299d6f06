//go:build !linux

package alarm

// Quiet returns the Alarm that takes the least processor time on this system.
func Quiet() Alarm { return Portable() }
