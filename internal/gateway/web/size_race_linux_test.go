//go:build race

package web_test

// librarySize is less under the race detector.
const librarySize = 5000
