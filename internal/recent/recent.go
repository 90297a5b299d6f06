// Package recent provides the bounded map behind every cache that a stranger
// can fill.
package recent

// A Map remembers the last n keys that were put, and never more than 2n.
//
// It keeps two generations and drops the older one whole, which needs no list
// and leaves nothing to the order of map iteration, so runs can be replayed.
type Map[K comparable, V any] struct {
	n          int
	young, old *generation[K, V]
}

// New returns an empty Map. It takes memory only as it fills.
func New[K comparable, V any](n int) Map[K, V] { return Map[K, V]{n: n} }

// Get returns the value last put for k, if it is still remembered.
func (m *Map[K, V]) Get(k K) (V, bool) {
	if v, ok := m.young.get(k); ok {
		return v, true
	}
	return m.old.get(k)
}

// Put remembers v for k.
func (m *Map[K, V]) Put(k K, v V) {
	if m.young == nil || m.young.len() >= m.n {
		if _, has := m.young.get(k); !has {
			m.young, m.old = new(generation[K, V]), m.young
		}
	}
	m.young.put(k, v)
}

// Resize changes n. If that is smaller, everything is forgotten, since a map never shrinks.
func (m *Map[K, V]) Resize(n int) {
	if n < m.n {
		m.Clear()
	}
	m.n = n
}

// Delete forgets k.
func (m *Map[K, V]) Delete(k K) {
	m.young.remove(k)
	m.old.remove(k)
}

// Clone returns a copy that shares no memory with m.
func (m *Map[K, V]) Clone() Map[K, V] { return Map[K, V]{m.n, m.young.clone(), m.old.clone()} }

// Clear forgets everything.
func (m *Map[K, V]) Clear() { m.young, m.old = nil, nil }
