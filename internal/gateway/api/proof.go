package api

import "time"

// A Proof is a line of the file that "lanternway node --receipts" writes: a version, and the receipts that saved it.
type Proof struct {
	// At is when it was saved, by the machine's clock.
	At       time.Time `json:"at"`
	Signed   []byte    `json:"signed"`
	Receipts []Receipt `json:"receipts"`
}
