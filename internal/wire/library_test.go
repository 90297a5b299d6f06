package wire

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

func TestAVerdictNeverOverstatesItsReach(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		reach := keyspace.Distance(dice.Uint64() >> dice.IntN(64))
		verdict := HeldWithin(reach)
		if !verdict.Held() || verdict.Reach() > reach {
			t.Fatalf("a reach of %x gives the verdict %d, which reads as %x", reach, verdict, verdict.Reach())
		}
		if reach >= 8<<32 && verdict.Reach() < reach/9*8 {
			t.Fatalf("a reach of %x reads as only %x", reach, verdict.Reach())
		}
	}
	if HeldWithin(keyspace.Everywhere).Reach() != keyspace.Everywhere || NoRoom.Reach() != 0 {
		t.Error("the ends of the scale are wrong")
	}
}

func TestAFullLotAndItsReceiptsFitInDatagrams(t *testing.T) {
	packer := Packer{Room: LotRoom}
	packer.Add(Store{Record: sample})
	request, _, _ := exchange(&Delegate{To: make([]Target, MaxDelegated), Copies: packer.Copies})
	sealed := len(seal(t, &Ping{})) - len(encode(&Packet{To: request.To, Body: &Ping{}})) + len(encode(request))
	if sealed+packer.Room > MaxDatagram {
		t.Errorf("a full Delegate takes %d bytes", sealed+packer.Room)
	}
	if longest := record.MaxSize + 5 + 2*(record.MaxSize/maxRun+1); longest > LotRoom {
		t.Errorf("the longest record takes %d bytes of %d", longest, LotRoom)
	}
	receipt := LotReceipt{StoredLot: StoredLot{Verdicts: make([]byte, MaxLot)}}
	var body coder
	(&Delegated{slices.Repeat([]LotReceipt{receipt}, MaxDelegated)}).code(&body)
	if len(body.buf) != 1+MaxDelegated*LotReceiptSize(receipt) || len(body.buf) > Room(MaxDatagram, request.To)-raiseSize {
		t.Errorf("a full Delegated takes %d bytes", len(body.buf))
	}
}
