package recent

import (
	"maps"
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
	// large takes their place once there are too many keys to scan.
	large map[K]V
}

func (g *generation[K, V]) len() int { return len(g.keys) + len(g.large) }

func (g *generation[K, V]) clone() *generation[K, V] {
	if g == nil {
		return nil
	}
	return &generation[K, V]{slices.Clone(g.keys), slices.Clone(g.values), maps.Clone(g.large)}
}

func (g *generation[K, V]) get(k K) (v V, ok bool) {
	if g == nil {
		return v, false
	}
	if i := slices.Index(g.keys, k); i >= 0 {
		return g.values[i], true
	}
	v, ok = g.large[k]
	return v, ok
}

func (g *generation[K, V]) put(k K, v V) {
	if g.large != nil {
		g.large[k] = v
		return
	}
	if i := slices.Index(g.keys, k); i >= 0 {
		g.values[i] = v
		return
	}
	g.keys, g.values = append(WithRoom(g.keys), k), append(WithRoom(g.values), v)
	if len(g.keys)*int(reflect.TypeFor[K]().Size()) > scanBytes {
		g.large = make(map[K]V, len(g.keys))
		for i, key := range g.keys {
			g.large[key] = g.values[i]
		}
		g.keys, g.values = nil, nil
	}
}

// WithRoom makes room for one more. It grows by a quarter where append would double.
func WithRoom[T any](s []T) []T {
	if len(s) < cap(s) {
		return s
	}
	return append(slices.Grow([]T(nil), len(s)+len(s)/4+1), s...)
}

func (g *generation[K, V]) remove(k K) {
	if g == nil {
		return
	}
	delete(g.large, k)
	if i := slices.Index(g.keys, k); i >= 0 {
		g.keys, g.values = slices.Delete(g.keys, i, i+1), slices.Delete(g.values, i, i+1)
	}
}
