package rpc

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
)

func TestANeighbourWarnsOnceHoweverOftenItSaysSo(t *testing.T) {
	var w Warnings
	now := time.Unix(1e9, 0)
	for i := range 1000 {
		w.Add(now, keyspace.Point(i%(someWarnings-1)), 1000)
	}
	if w.Some(now) {
		t.Error("too few neighbours have made enough warnings")
	}
	for i := range 1000 {
		w.Add(now, keyspace.Point(i), 1000)
	}
	if !w.atLeast(manyWarnings, now) || len(w.latest) > manyWarnings {
		t.Errorf("%d warnings are kept", len(w.latest))
	}
	if w.Some(now.Add(warningLife)) {
		t.Error("the warnings have not lapsed")
	}
}
