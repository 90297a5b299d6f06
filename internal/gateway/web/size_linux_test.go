//go:build !race

package web_test

const librarySize = 100_000
