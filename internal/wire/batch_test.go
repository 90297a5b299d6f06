package wire

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/record"
)

// sibling returns sample with another hash and signature, as the next record of a library would have.
func sibling(t *testing.T, dice *rand.ChaCha8) Store {
	signed := []byte(sample.Signed())
	_, _ = dice.Read(signed[1:record.KeySize])
	_, _ = dice.Read(signed[len(signed)-64:])
	r, err := record.Parse(string(signed))
	if err != nil {
		t.Fatal(err)
	}
	return Store{Record: r, Home: 3}
}

func TestABatchRepeatsNothingAndSurvivesTheTrip(t *testing.T) {
	dice, batch := rand.NewChaCha8([32]byte{}), Packer{Room: OfferRoom}
	for added := true; added; {
		added = batch.Add(sibling(t, dice))
	}
	var w coder
	w.batch(&batch.Copies)
	if size := 1 + OfferRoom - batch.Room; len(w.buf) != size || len(batch.Copies) < 9 {
		t.Errorf("%d copies take %d bytes, and were said to take %d", len(batch.Copies), len(w.buf), size)
	}
	var got []Store
	r := coder{buf: w.buf, reading: true}
	if r.batch(&got); r.bad || !slices.Equal(got, batch.Copies) {
		t.Error("they came back changed")
	}
}

func TestABatchThatCouldNotHaveBeenWrittenIsMalformed(t *testing.T) {
	write := func(n int) []byte {
		var w coder
		copies := slices.Repeat([]Store{{Record: sample}}, n)
		w.batch(&copies)
		return w.buf
	}
	const baseAt, repeatedAt = 5, 6
	change := func(at int, to byte) []byte { return slices.Replace(write(2), at, at+1, to) }
	full := write(MaxBatch)
	tooMany := append(slices.Concat([]byte{MaxBatch + 1}, full[1:]), full[len(write(MaxBatch-1)):]...)
	for name, buf := range map[string][]byte{
		"a base that comes later": change(baseAt, 2),
		"a repeat with no base":   change(repeatedAt, 1),
		"a run beyond the length": change(baseAt-1, 1),
		"too many copies":         tooMany,
	} {
		r := coder{buf: buf, reading: true}
		if r.batch(new([]Store)); !r.bad {
			t.Errorf("%s was taken", name)
		}
	}
}
