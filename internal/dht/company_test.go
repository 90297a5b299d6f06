//go:build !race

package dht

import (
	"testing"
	"time"
)

func TestANewcomerIsNotCountedBothAsAMemberAndAsBehindARouter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	founder := w.nodes[0]
	w.add().start()
	for range 600 {
		w.run(100 * time.Millisecond)
		if others := founder.contacts() + founder.BehindRouters(); others > 1 {
			t.Fatalf("the founder counts %d others", others)
		}
	}
}
