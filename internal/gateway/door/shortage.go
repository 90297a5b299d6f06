package door

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
)

// shortages counts the questions to the system that have failed for want of descriptors or memory. Their answers
// look like those about a program that has no such socket, so nothing that is read around then may be believed.
var shortages atomic.Uint64

// IsShortage reports whether err is for want of descriptors or memory, which says nothing of what was asked.
func IsShortage(err error) bool {
	wants := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS}
	return slices.ContainsFunc(wants, func(want error) bool { return errors.Is(err, want) })
}

// noted passes on an answer of the system's, and counts it if it is a shortage.
func noted[T any](answer T, err error) (T, error) {
	if err != nil && IsShortage(err) {
		shortages.Add(1)
	}
	return answer, err
}

// IsUnread reports whether the system has failed to answer since c called. What it has said of c may then be wrong.
func (c Caller) IsUnread() bool { return c.shortages != shortages.Load() }
