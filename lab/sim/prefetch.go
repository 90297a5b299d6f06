package sim

import (
	"reflect"
	"strings"
	"unsafe"

	"github.com/lanternway/lanternway/internal/dht"
)

// Each event finds its peer's state gone from the caches, and would wait for one line after another. Reading
// them all at once first lets those waits overlap.

const cacheLine = 64

// A part is a structure of the given size, to which a dht.Peer has a pointer at the given offset.
type part struct{ offset, size uintptr }

// busyParts are those that nearly every datagram passes through.
var busyParts = partsOf("env", "ep", "table", "roll.Members", "roll.joiner")

// partsOf takes paths of fields in a dht.Peer.
func partsOf(paths ...string) (parts []part) {
	for _, path := range paths {
		t, offset := reflect.TypeFor[dht.Peer](), uintptr(0)
		for name := range strings.SplitSeq(path, ".") {
			field, found := t.FieldByName(name)
			if !found {
				panic("a dht.Peer has no " + path)
			}
			t, offset = field.Type, offset+field.Offset
		}
		if t.Kind() != reflect.Pointer {
			panic("a dht.Peer's " + path + " is not a pointer")
		}
		parts = append(parts, part{offset, t.Elem().Size()})
	}
	return parts
}

// prefetch brings a peer's busy parts into the caches. If it were inlined, the compiler would see that nobody
// needs the result.
//
//go:noinline
//nolint:gosec // It only reads, and within bounds that come from the types.
func prefetch(p *dht.Peer) (sum byte) {
	sum = touch(unsafe.Pointer(p), unsafe.Sizeof(*p))
	for _, part := range busyParts {
		if at := *(*unsafe.Pointer)(unsafe.Add(unsafe.Pointer(p), part.offset)); at != nil {
			sum += touch(at, part.size)
		}
	}
	return sum
}

func touch(at unsafe.Pointer, size uintptr) (sum byte) {
	for i := uintptr(0); i < size; i += cacheLine {
		sum += *(*byte)(unsafe.Add(at, i))
	}
	return sum
}
