package main

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
)

var errOutput = errors.New("the results could not be written")

// results is where every command writes its results, so that none succeeds if they are lost.
var results output

// An output is standard output, and keeps its first error.
type output struct{ failure atomic.Pointer[error] }

func (o *output) Write(b []byte) (int, error) {
	n, err := os.Stdout.Write(b)
	if err != nil {
		o.failure.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", errOutput, err)))
	}
	return n, err
}

func (o *output) err() error {
	if failure := o.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (o *output) printf(format string, args ...any) { _, _ = fmt.Fprintf(o, format, args...) }

func (o *output) println(args ...any) { _, _ = fmt.Fprintln(o, args...) }
