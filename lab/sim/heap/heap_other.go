//go:build !linux

package heap

import "math"

func physicalMemory() int64 { return math.MaxInt64 }

func useHugePages(int64) {}

func mostResident() float64 { return mapped() }
