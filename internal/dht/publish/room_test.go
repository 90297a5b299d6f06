package publish

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
)

func numbered(i int) Intent {
	in := offering()
	in.Key = record.ProvidersOf(fmt.Append(nil, i))
	return in
}

func TestAWithdrawalMakesRoomForAnotherKey(t *testing.T) {
	s := newScene()
	entrust := func(in Intent) (err error) {
		s.Entrust([]Intent{in}, func(failure error) { err = failure })
		return err
	}
	// All but one of the keys that a peer may provide are only counted.
	s.shelf.resting, s.shelf.totals.Standing = &resting{rows: maxOwned - 1}, maxOwned-1
	for i, step := range []struct {
		in   Intent
		want error
	}{
		{numbered(0), nil}, {numbered(1), ErrInvalid}, {numbered(0), nil},
		{Intent{Key: numbered(0).Key, Withdraw: true}, nil}, {numbered(1), nil}, {numbered(0), ErrInvalid},
	} {
		if err := entrust(step.in); !errors.Is(err, step.want) {
			t.Fatalf("step %d gives %v, want %v", i, err, step.want)
		}
	}
}

func TestKeysWithAddressesOfTheirOwnRestInFewClasses(t *testing.T) {
	s, library := newScene(), make([]Intent, 2*maxAwake)
	for i := range library {
		library[i] = numbered(i)
		library[i].Addresses = [][]byte{fmt.Appendf([]byte{0x35, 16}, "%04d.example.org", i)}
	}
	s.Entrust(library, func(error) {})
	s.Run(s.env.Now().Add(time.Millisecond))
	rest := s.shelf.resting
	if rest == nil || rest.rows < maxAwake {
		t.Fatal("the rows do not rest")
	}
	knownbug.Shows(t, "own-urls", len(rest.classes.byState) >= rest.rows, "each row has a class, which takes over 1 kB")
}
