package check

import (
	"reflect"
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

func TestOutagesThatOverlapAreOne(t *testing.T) {
	got := joinOutages([]*history.Fault{
		{At: 30, Until: 40, Share: 0.25, Unplanned: true}, {At: 12, Until: 25, Share: 0.25, Unplanned: true},
		{At: 11, Until: 13}, {At: 10, Until: 20, Share: 0.25, Unplanned: true},
	})
	want := []*history.Fault{
		{At: 10, Until: 25, Share: 0.5, Unplanned: true}, {At: 11, Until: 13}, {At: 30, Until: 40, Share: 0.25, Unplanned: true},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %d faults, the first %+v", len(got), got[0])
	}
}
