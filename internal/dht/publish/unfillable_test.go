package publish

import (
	"errors"
	"testing"
	"time"
)

func TestAnOfferWithoutAnAddressStaysAFailureOnceItsEarlierRecordIsWithdrawn(t *testing.T) {
	s, unfillable := newScene(), offering()
	unfillable.Addresses = [][]byte{append([]byte{0x29}, make([]byte, 16)...)}
	if err := s.overlapping(0, offering())[0].Err; err != nil {
		t.Fatal(err)
	}
	if err := s.overlapping(0, unfillable)[0].Err; !errors.Is(err, ErrNoAddress) {
		t.Fatalf("the offer without an address has ended with %v", err)
	}
	for range 10 {
		failed, one := s.Failures()
		if totals := s.Totals(); failed != 1 || totals.Unsaved != 1 || totals.Lapsed != 0 {
			t.Fatalf("%d have failed, such as %+v, and the totals are %+v", failed, one, totals)
		}
		s.Advance(time.Minute)
	}
}
