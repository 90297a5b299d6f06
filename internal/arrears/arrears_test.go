package arrears

import (
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/record"
)

func key(i int) record.Key { return record.ProvidersOf([]byte{byte(i)}) }

func TestADebtIsPaidOnceToEach(t *testing.T) {
	var b Book
	b.Owe(key(0), 1)
	b.Owe(key(0), 1)
	b.Owe(key(0), 2)
	b.Owe(key(1), 1)
	if owed := b.Collect(1); !slices.Equal(owed, []record.Key{key(0), key(1)}) {
		t.Errorf("the first is owed %v", owed)
	}
	if again, other := b.Collect(1), b.Collect(2); len(again) != 0 || len(other) != 1 || len(b.debts) != 0 {
		t.Errorf("then it is owed %v, the second %v, and %d debts are left", again, other, len(b.debts))
	}
}

func TestTheOldestDebtsAreForgotten(t *testing.T) {
	var b Book
	for i := range MaxKeys + 5 {
		b.Owe(key(i), 1)
	}
	if owed := b.Collect(1); len(owed) != MaxKeys || owed[0] != key(5) {
		t.Errorf("%d keys are owed", len(owed))
	}
}
