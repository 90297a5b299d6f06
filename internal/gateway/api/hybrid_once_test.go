package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lanternway"
)

// roomForOne saves the first offer, and is too busy for the rest.
type roomForOne struct {
	Publisher
	full atomic.Bool
}

func (r *roomForOne) Provide(context.Context, lanternway.Key, lanternway.Offer) (lanternway.Saved, error) {
	if r.full.Swap(true) {
		return lanternway.Saved{}, lanternway.ErrBusy
	}
	return lanternway.Saved{}, nil
}

func TestAnOfferForOnceThatIsSavedUnderOneHashOfTwoSaysSo(t *testing.T) {
	magnet := "magnet:?xt=urn:btih:" + strings.Repeat("ab", 20) + "&xt=urn:btmh:1220" + strings.Repeat("cd", 32)
	request := httptest.NewRequest(http.MethodPut, "/v1/providers/"+url.PathEscape(magnet), strings.NewReader(`{"renew": false}`))
	response := httptest.NewRecorder()
	RoutesThrough(nil, new(roomForOne)).ServeHTTP(response, request)
	var p Problem
	if err := json.Unmarshal(response.Body.Bytes(), &p); err != nil || p.Status != http.StatusServiceUnavailable || !p.NotUndone {
		t.Errorf("the answer is %s", response.Body)
	}
}
