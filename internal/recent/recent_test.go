package recent

import "testing"

func TestRemembersTheLastNAndNeverTwiceThat(t *testing.T) {
	const n = 10
	m := New[int, int](n)
	for i := range 100 {
		m.Put(i, -i)
		for k := range i + 1 {
			if v, ok := m.Get(k); i-k < n && (!ok || v != -k) || i-k >= 2*n && ok {
				t.Fatalf("after %d, key %d gives %d, %v", i, k, v, ok)
			}
		}
	}
}
