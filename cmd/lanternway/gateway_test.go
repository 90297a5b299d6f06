package main

import (
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/ipfs"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/public"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
)

// atTheGateway has, for each route of the node's own API, the one method that a public gateway serves there, if any.
// Every other is refused. A route that is added to the API needs a line here.
var atTheGateway = map[string]string{
	"/v1/providers/{key...}": "GET", "/v1/peers/{key...}": "GET", "/v1/pointers/{name...}": "GET", "/v1/lookups": "POST",
	"/routing/v1/providers/{cid...}": "GET", "/routing/v1/peers/{id...}": "GET", "/routing/v1/ipns/{name...}": "GET",
	"/routing/v1/providers/": "GET", "/routing/v1/providers/{$}": "GET", "/routing/v1/peers/": "GET", "/routing/v1/ipns/": "GET",
	"/": "GET",

	"/announce":              refused,
	"/v1/members":            refused,
	"/v1/followed":           refused,
	"/v1/followed/{name...}": refused,
	"/healthz":               refused,
	"/metrics":               refused,
	"/openapi.json":          refused,
	"/routing/v1/":           refused,
	"/routing/v1/dht/":       refused,
	"/routing/v1/providers":  refused,
	"/scrape":                refused,
	"/v1/attach":             refused,
	"/v1/batch":              refused,
	"/v1/batch/progress":     refused,
	"/v1/missing":            refused,
	"/v1/forgotten/{key...}": refused,
	"/v1/join":               refused,
	"/v1/blocked":            refused,
	"/v1/blocked/{key...}":   refused,
	"/v1/held":               refused,
	"/v1/invitation":         refused,
	"/v1/keys":               refused,
	"/v1/kubo":               refused,
	"/v1/library":            refused,
	"/v1/names":              refused,
	"/v1/origins":            refused,
	"/v1/pointers":           refused,
	"/v1/programs":           refused,
	"/v1/published":          refused,
	"/v1/release":            refused,
	"/v1/shares/{id}":        refused,
	"/v1/status":             refused,
	"/v1/table":              refused,
	"/v1/upload-cap":         refused,
	"/v1/whereabouts":        refused,
	"/v1/withdrawing":        refused,
}

const refused = ""

func TestEveryPrivateRouteHasADecisionAtTheGateway(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	net, err := lanternway.StartTestnet(t.Context(), 8)
	must(err)
	defer net.Close()
	node, dir := net.Nodes[0], t.TempDir()
	leases, err := lease.Open(node, filepath.Join(dir, "leases"))
	must(err)
	rule, err := egress.Open(node, leases, filepath.Join(dir, "programs"), "")
	must(err)
	defer rule.Close()
	server, err := api.Listen("127.0.0.1:0", "", slog.New(slog.DiscardHandler))
	must(err)
	defer server.Close()
	router := ipfs.New(node, leases, rule)
	private := doors(node, leases, rule, nil, tracker.New(node, leases, rule), router, server)

	routes := slices.Concat(patternsOf(reflect.ValueOf(private).Elem()), patternsOf(reflect.ValueOf(router).Elem().FieldByName("mux")))
	slices.Sort(routes)
	routes = slices.Compact(routes)
	if decided := slices.Sorted(maps.Keys(atTheGateway)); !slices.Equal(routes, decided) {
		for _, route := range routes {
			if _, has := atTheGateway[route]; !has {
				t.Errorf("%q: say in atTheGateway whether strangers may call it", route)
			}
		}
		t.Fatalf("the API has %d routes, and there are %d decisions", len(routes), len(decided))
	}

	gateway := public.New(node, public.Policy{})
	status := func(method, route string) int {
		path := strings.ReplaceAll(route, "{$}", "")
		path = regexp.MustCompile(`\{[^}]*\}`).ReplaceAllString(path, "a/b")
		w := httptest.NewRecorder()
		gateway.ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader("{}")))
		if w.Code == http.StatusTemporaryRedirect { // It adds the slash of a route that is served.
			return http.StatusForbidden
		}
		return w.Code
	}
	for route, served := range atTheGateway {
		for _, method := range []string{"GET", "POST", "PUT", "DELETE", "PATCH"} {
			if got := status(method, route); (got == http.StatusForbidden) == (method == served) {
				t.Errorf("%s %s gets %d at the gateway", method, route, got)
			}
		}
	}

	// A handler may have routes of its own beneath one pattern, and those are in the API's description.
	var described struct {
		Paths map[string]map[string]json.RawMessage
	}
	text, err := os.ReadFile("../../internal/gateway/api/openapi.json")
	must(err)
	must(json.Unmarshal(text, &described))
	reads := regexp.MustCompile(`^(get /(routing/)?v1/(providers|peers|ipns|pointers/\{\w+\})/\{\w+\}|post /v1/lookups|get /)$`)
	for path, methods := range described.Paths {
		for method := range methods {
			if got := status(strings.ToUpper(method), path); got != http.StatusForbidden && !reads.MatchString(method+" "+path) {
				t.Errorf("%s %s gets %d at the gateway", method, path, got)
			}
		}
	}
}

// patternsOf returns the paths that an http.ServeMux has handlers for, which it has no method to tell.
func patternsOf(mux reflect.Value) (paths []string) {
	var walk func(node reflect.Value)
	walk = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Pointer:
			if !v.IsNil() {
				walk(v.Elem())
			}
		case reflect.Slice:
			for i := range v.Len() {
				walk(v.Index(i))
			}
		case reflect.Map:
			for _, value := range v.Seq2() {
				walk(value)
			}
		case reflect.Struct:
			if v.Type().Name() == "pattern" {
				pattern := v.FieldByName("str").String()
				paths = append(paths, pattern[strings.Index(pattern, "/"):])
				return
			}
			for _, field := range v.Fields() {
				walk(field)
			}
		}
	}
	walk(mux.FieldByName("tree"))
	return paths
}
