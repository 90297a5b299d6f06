package files

// A Fingerprint is what a file system says of a file that no copy of it shares. It outlasts a reboot.
type Fingerprint struct {
	// Birth stays the same when the file is written to or renamed, and is empty if the system has nothing that does.
	// Changed moves with each write.
	Birth, Changed string
}

// FingerprintOf returns that of the file at path.
func FingerprintOf(path string) (Fingerprint, error) { return fingerprintOf(path) }
