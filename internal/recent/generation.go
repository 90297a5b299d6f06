package recent

import (
	"reflect"
	"slices"
)

// scanBytes is how many bytes of keys are searched one by one.
const scanBytes = 1024

// A generation is a map that takes little more memory than its contents while it is small. A peer has
// a dozen small ones, and Go's own maps would be about half empty. A nil generation is empty.
type generation[K comparable, V any] struct {
	keys   []K
	values []V
	// places is nil until there are too many keys to scan.
	places map[K]int32
}

// find returns the index of k, or -1.
func (g *generation[K, V]) find(k K) int {
	switch {
	case g == nil:
		return -1
	case g.places == nil:
		return slices.Index(g.keys, k)
	}
	if i, ok := g.places[k]; ok {
		return int(i)
	}
	return -1
}

// add takes a key that g lacks.
func (g *generation[K, V]) add(k K, v V) {
	g.keys, g.values = append(withRoom(g.keys), k), append(withRoom(g.values), v)
	switch {
	case g.places != nil:
		g.places[k] = int32(len(g.keys) - 1)
	case len(g.keys)*int(reflect.TypeFor[K]().Size()) > scanBytes:
		g.places = make(map[K]int32, len(g.keys))
		for i, key := range g.keys {
			g.places[key] = int32(i)
		}
	}
}

// withRoom makes room for one more. It grows by a quarter where append would double.
func withRoom[T any](s []T) []T {
	if len(s) < cap(s) {
		return s
	}
	return append(slices.Grow([]T(nil), len(s)+len(s)/4+1), s...)
}

func (g *generation[K, V]) remove(k K) {
	i := g.find(k)
	if i < 0 {
		return
	}
	last := len(g.keys) - 1
	g.keys[i], g.values[i] = g.keys[last], g.values[last]
	if g.places != nil {
		g.places[g.keys[i]] = int32(i)
		delete(g.places, k)
	}
	g.keys, g.values = slices.Delete(g.keys, last, last+1), slices.Delete(g.values, last, last+1)
}
