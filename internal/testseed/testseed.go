// Package testseed lets the tests run on other random seeds than those written in them.
//
//	LANTERNWAY_TEST_SEED=3 go test ./internal/dht/query
//
// A test that passes only on its own seed shows nothing about the system, so every fixture that draws
// random numbers passes its seed through Mix.
package testseed

import (
	"fmt"
	"os"
	"strconv"
)

// Variable is the environment variable that chooses the seeds. Unset or 0, it leaves them as they are written.
const Variable = "LANTERNWAY_TEST_SEED"

// Chosen returns the variable's value. It panics if that is no number, so that a typing error passes no test.
//
// The variable is read at each call, because "go test" keys its cache only by what is read while a test runs.
func Chosen() uint32 {
	text := os.Getenv(Variable)
	if text == "" {
		return 0
	}
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		panic(fmt.Sprintf("%s must be a whole number: %v", Variable, err))
	}
	return uint32(n)
}

// Mix returns the seed to use in place of a test's own.
func Mix(seed uint64) uint64 { return seed + uint64(Chosen())<<32 }
