//go:build linux

package fleet

import (
	"fmt"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/calls"
)

func TestAnAnswerKeepsWhatCameWithATimeOut(t *testing.T) {
	problem := &api.Problem{Reason: "holders_silent", Unconfirmed: []api.Record{{Signed: []byte("signed"), Value: new("v")}}}
	var a calls.Answer
	noteUnconfirmed(&a, fmt.Errorf("asking: %w", problem))
	if len(a.Unconfirmed) != 1 || len(a.Records) > 0 || a.Reason != "holders_silent" || a.Value != "v" {
		t.Errorf("the answer is %+v", a)
	}
}
