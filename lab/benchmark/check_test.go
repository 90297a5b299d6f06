package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func TestCheckCatchesWrongAnswers(t *testing.T) {
	start, owner := time.Now(), lanternway.PeerKey{1}
	older := api.Record{Owner: owner, Seq: 1, Expires: start.Add(time.Hour)}
	newer, forged := older, older
	newer.Seq, forged.Signed = 2, []byte("altered")
	o := &offer{owner: 7, versions: []version{{api.Saved{Record: older}, start}, {api.Saved{Record: newer}, start}}}

	for _, tt := range []struct {
		records []api.Record
		after   time.Duration
		seen    uint64
		want    string
	}{
		{[]api.Record{newer}, time.Minute, 2, "<nil>"},
		{[]api.Record{older}, time.Second, 0, "<nil>"},
		{[]api.Record{older}, time.Minute, 0, "stale"},
		{[]api.Record{older}, time.Second, 2, "gone back"},
		{[]api.Record{newer}, time.Hour, 0, "expired"},
		{[]api.Record{forged}, time.Second, 0, "never issued"},
		{[]api.Record{newer, newer}, time.Second, 0, "there should be 1"},
		{nil, time.Second, 0, "there should be 1"},
	} {
		at := start.Add(tt.after)
		l := lookup{content{offers: map[lanternway.PeerKey]*offer{owner: o}}, 0, at, at, api.Answer{Records: tt.records}}
		if err := l.check(map[*offer]uint64{o: tt.seen}); !strings.Contains(fmt.Sprint(err), tt.want) {
			t.Errorf("%v after %v: got %v, want %q", tt.records, tt.after, err, tt.want)
		}
	}
}
