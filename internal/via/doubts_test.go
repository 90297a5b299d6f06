package via_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/public"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/record"
)

// A doubter answers as a node does that has found records, and cannot tell whether there are more.
type doubter struct {
	*publictest.Node
	reason lanternway.Reason
}

func (d doubter) FindUnder(ctx context.Context, keys []record.Key, q lanternway.Query) (lanternway.Answer, error) {
	if q.Cursor != "" {
		return lanternway.Answer{}, &lanternway.UnsettledError{Reason: d.reason, Err: lanternway.ErrTimedOut}
	}
	a, err := d.Node.FindUnder(ctx, keys, q)
	a.Next, a.Reason = "more", d.reason
	return a, err
}

func doubting(reason lanternway.Reason, records []record.Record) http.Handler {
	return public.New(doubter{new(publictest.Node).Hold(records...), reason}, public.Policy{})
}

func findVia(t *testing.T, gateways ...http.Handler) (lanternway.Answer, error) {
	cfg := lanternway.LightConfig{Dir: t.TempDir(), Network: publictest.Network(), Via: serve(t, gateways...)}
	client, err := lanternway.OpenLight(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	return client.Find(t.Context(), content, lanternway.Query{})
}

func TestAGatewayThatSuspectsAPartitionConfirmsNothing(t *testing.T) {
	t.Parallel()
	past := newHistory(6).before
	_, err := findVia(t, gatewayOf(past...), doubting("network_split", past))
	if e, ok := errors.AsType[*lanternway.UnsettledError](err); !ok || e.Reason != "network_split" || len(e.Unconfirmed) != 6 {
		t.Fatalf("got %v", err)
	}
}

func TestAPageThatAGatewayHasGivenUpIsNotAskedForAgain(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	a, err := findVia(t, counting(doubting("just_expired", newHistory(6).before), &asked))
	if err != nil || len(a.Records) != 6 || a.Reason != "just_expired" || asked.Load() != 2 {
		t.Fatalf("after %d requests it has %d records, as %q: %v", asked.Load(), len(a.Records), a.Reason, err)
	}
}
