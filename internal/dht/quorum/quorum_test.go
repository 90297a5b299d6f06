package quorum

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
)

func TestTheVerdictOnAWrite(t *testing.T) {
	many := strings.Repeat
	home, few := many("s", 24), func(size float64) func(*Write) { return func(w *Write) { w.Size = size } }
	// lot makes a write one through so many delegates, whose signers all see so many members as their closest.
	lot := func(delegates int, reach float64) func(*Write) {
		return func(w *Write) {
			w.Delegated, w.Delegates = true, delegates
			for i, r := range w.Replicas {
				if r.hasSigned() {
					w.Replicas[i].Reach = keyspace.Radius(reach, networkSize)
				}
			}
		}
	}
	type change = func(*Write)
	for name, c := range map[string]struct {
		letters  string
		change   change
		want     error
		findable bool
	}{
		"the whole home signs":        {letters: home},
		"seven sign":                  {letters: "sssssssrrrr", want: errFewSigned},
		"eleven closer ones refuse":   {letters: many("r", 11) + many("s", 13)},
		"twelve closer ones refuse":   {letters: many("r", 12) + many("s", 12), want: errFewSigned},
		"twelve closer ones are dead": {many("3", 12) + many("s", 12), func(w *Write) { w.MayBeSlow = true }, nil, false},
		"thirteen may be only slow":   {many("3", 13) + many("s", 12), func(w *Write) { w.MayBeSlow = true }, errFewSigned, false},
		"a ring stands in for others": {letters: many("cs", 8) + many("c", 8) + many("s", 24)},
		"but not for the busy":        {letters: many("rs", 8) + many("r", 8) + many("s", 24), want: errHomeNotReady},
		"closer ones lie":             {letters: many("l", 16) + many("s", 8)},
		"closer ones are long gone":   {letters: many("g", 14) + many("s", 10)},
		"they may be only slow":       {many("g", 14) + many("s", 10), func(w *Write) { w.SeemsSlow = true }, errFewSigned, false},
		"the list may lack newcomers": {many("r", 9) + many("s", 15), func(w *Write) { w.Growing = true }, errFewSigned, false},
		"the rest are catching up":    {letters: many("s", 8) + many("c", 16), want: errHomeNotReady},
		"most have no room":           {letters: many("f", 13) + many("s", 11), want: ErrNoRoom},
		"any eight of twenty":         {many("r", 6) + many("3", 6) + many("s", 8), few(20), nil, false},
		"a community of three":        {"sms", few(3), ErrFewHolders, true},
		"its only member":             {"m", few(1), ErrFewHolders, true},
		"only the owner signs":        {"3m3", few(3), ErrFewAnswer, false},
		"three of twelve sign":        {many("3", 9) + "sss", few(12), ErrFewAnswer, false},
		"its lookup has given up":     {home, func(w *Write) { w.Unsettled = true }, ErrUnsettled, false},
		"the signers may be Sybils":   {home, func(w *Write) { w.MayAllBeSybils = true }, ErrMayAllLie, true},
		"the owner is one of those":   {"m" + home, func(w *Write) { w.MayAllBeSybils = true }, nil, false},
		"the roll call has failed":    {home, func(w *Write) { w.Outnumbered = true }, ErrOutnumbered, true},
		"the owner is too far":        {home + "m", func(w *Write) { w.MayAllBeSybils = true }, ErrMayAllLie, true},
		"no signer hands it out":      {home, func(w *Write) { w.Withheld = true }, ErrWithheld, false},
		"the owner may be misled":     {home, func(w *Write) { w.Unvouched = true }, ErrUnintroduced, false},
		"the other IP version signs":  {home, func(w *Write) { w.Beyond = spell("sssss000", 1) }, nil, false},
		"only half of that does":      {home, func(w *Write) { w.Beyond = spell("ssss0000", 1) }, ErrUnbridged, true},

		"a lot":                           {home, lot(0, 20), nil, false},
		"a lot that passes over eleven":   {many("0", 11) + many("s", 13), lot(8, 20), nil, false},
		"a lot that passes over twelve":   {many("0", 12) + many("s", 12), lot(8, 21), errFewSigned, false},
		"too few delegates have tried":    {many("s", 14) + many("0", 10), lot(6, 20), errFewSigned, false},
		"its signers know of newcomers":   {home, lot(8, 7), errFewSigned, false},
		"a lot without room":              {many("f", 13) + many("s", 11), lot(8, 20), ErrNoRoom, false},
		"a lot among three":               {"sms", lot(8, 2*networkSize), ErrFewHolders, true},
		"a lot among three who lack room": {"ffs", lot(8, 2*networkSize), ErrNoRoom, false},
	} {
		w := &Write{Replicas: spell(c.letters, 1), Size: networkSize}
		if c.change != nil {
			c.change(w)
		}
		if err := w.Verdict(); !errors.Is(err, c.want) || errors.Is(err, ErrFewHolders) != c.findable {
			t.Errorf("%s: %v", name, err)
		}
	}
}
