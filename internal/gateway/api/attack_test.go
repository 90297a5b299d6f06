package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/lanternway/lanternway"
)

func TestCallsThatFailStillTellOfAnAttack(t *testing.T) {
	h, routes := new(handlers), http.NewServeMux()
	routes.Handle("/v1/providers/{key}", methods{
		"PUT": func(w http.ResponseWriter, r *http.Request) error {
			return h.publish(w, r, func(context.Context, lanternway.Key) (lanternway.Saved, error) {
				return lanternway.Saved{Attacked: true}, lanternway.ErrNotSaved
			})
		},
		"GET": func(w http.ResponseWriter, r *http.Request) error {
			return h.lookUp(w, r, func(lanternway.Query) (lanternway.Answer, error) {
				return lanternway.Answer{Attacked: true}, lanternway.ErrTimedOut
			})
		},
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	client := NewClient(server.URL)
	key, _ := lanternway.ParseKey(path.Base(sample))
	if saved, err := client.Provide(t.Context(), key, Offer{}); !saved.Attacked || !errors.Is(err, lanternway.ErrNotSaved) {
		t.Errorf("got %v, %v", saved, err)
	}
	if answer, err := client.Find(t.Context(), key, Query{}); !answer.Attacked || !errors.Is(err, lanternway.ErrTimedOut) {
		t.Errorf("got %v, %v", answer, err)
	}
	ask(t, client, "PUT "+sample, "").is(t, 503)
}
