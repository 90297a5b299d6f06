package api

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

// metrics writes Prometheus text by hand, since nearly all of it is one
// snapshot of the node and a registry would only copy that.
func (h *handlers) metrics(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	p := h.patient(r)
	s := p.Status

	roles := map[string]uint64{}
	for _, role := range []lanternway.Role{lanternway.Joining, lanternway.Client, lanternway.CatchingUp, lanternway.Serving} {
		roles[string(role)] = oneIf(role == s.Role)
	}
	packets, bytes := map[string]uint64{}, map[string]uint64{}
	for purpose, sent := range s.Sent {
		packets[purpose], bytes[purpose] = sent.Packets, sent.Bytes
	}

	labelled(w, "role", "1 for the part that the node plays.", "role", roles)
	single(w, "healthy", "1 while /healthz answers 200.", oneIf(failing(diagnose(p)) == nil))
	single(w, "uptime_seconds", "Time since the node started.", s.Uptime.Seconds())
	single(w, "contacts", "Size of the routing table.", s.Contacts)
	single(w, "network_size", "Estimate of the serving peers.", s.NetworkSize)
	single(w, "held_records", "Live records held for others.", s.Held)
	single(w, "held_bytes", "Room taken by records held for others.", s.HeldBytes)
	single(w, "published_records", "The node's own records.", s.Published)
	single(w, "unsaved_records", "The node's own records that are not saved.", s.Unsaved)
	single(w, "failed_records", "The node's own records whose last publish failed.", p.failures.Count)
	writeRefusals(w, p.refusals)
	single(w, "declined_records_total", "Others' records that there was no room to hold.", s.Declined)
	single(w, "queued_records", "Records and withdrawals that the node is at work on saving.", s.Queued)
	single(w, "attacked_records", "The node's own records whose keys are under attack.", s.Attacked)
	single(w, "crowded", "1 while a key near the node is under attack, or lately was.", oneIf(s.Crowded))
	single(w, "disk_failing", "1 while the data folder cannot be written to.", oneIf(s.DiskErr != nil))
	labelled(w, "sent_packets_total", "Datagrams sent.", "purpose", packets)
	labelled(w, "sent_bytes_total", "Bytes sent, with IP and UDP headers.", "purpose", bytes)
	single(w, "received_packets_total", "Datagrams accepted.", s.Received.Packets)
	single(w, "received_bytes_total", "Bytes accepted, with IP and UDP headers.", s.Received.Bytes)
	labelled(w, "dropped_packets_total", "Bad datagrams dropped.", "reason", s.Dropped)
	single(w, "unsent_packets_total", "Datagrams that the system would not take.", s.Unsent)
	single(w, "puzzle_checks_total", "Identities whose work was checked.", s.PuzzleChecks)
	single(w, "signature_checks_total", "Signatures checked.", s.SignatureChecks)
	lookups := h.lookups.snapshot()
	lookups.write(w, "lookups_total", "lookup_seconds")
	labelled(w, "unsettled_lookups_total", "Lookups through the API that timed out.", "reason", lookups.reasons)
	single(w, "unconfirmed_lookups_total", "Those of them that had unconfirmed records.", lookups.unconfirmed)
	h.publishes.snapshot().write(w, "publishes_total", "publish_seconds")
	return nil
}

func writeRefusals(w io.Writer, tallies []refusal.Tally) {
	const series = "%s{gateway=%q,reason=%q} %d\n"
	name := family(w, "refused_keys", "gauge", "Keys that the node was asked to publish, and does not.")
	for _, t := range tallies {
		fmt.Fprintf(w, series, name, t.Gateway, t.Code, t.Keys)
	}
	name = family(w, "refusals_total", "counter", "Refusals to publish a key.")
	for _, t := range tallies {
		fmt.Fprintf(w, series, name, t.Gateway, t.Code, t.Total)
	}
}

// bounds are the buckets of a call's wait, in seconds.
var bounds = [...]float64{0.01, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 60}

// calls counts the lookups or the publishes made through the API.
type calls struct {
	mu     sync.Mutex
	totals totals
}

type totals struct {
	outcomes map[string]uint64
	within   [len(bounds)]uint64
	count    uint64
	attacked uint64
	seconds  float64
	// reasons counts the lookups that were not settled, and unconfirmed those of them that had records.
	reasons     map[string]uint64
	unconfirmed uint64
}

func (c *calls) count(took time.Duration, attacked bool, err error) {
	outcome := "done"
	if err != nil {
		kind, known := strings.CutPrefix(ProblemOf(err).Type, typePrefix)
		if outcome = kind; !known {
			outcome = "abandoned"
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	t := &c.totals
	if t.outcomes == nil {
		t.outcomes, t.reasons = map[string]uint64{}, map[string]uint64{}
	}
	if e, ok := errors.AsType[*lanternway.UnsettledError](err); ok {
		t.reasons[string(e.Reason)]++
		t.unconfirmed += oneIf(len(e.Unconfirmed) > 0)
	}
	t.outcomes[outcome]++
	t.count++
	t.attacked += oneIf(attacked)
	t.seconds += took.Seconds()
	for i, bound := range bounds {
		t.within[i] += oneIf(took.Seconds() <= bound)
	}
}

func (c *calls) snapshot() totals {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.totals
	t.outcomes, t.reasons = maps.Clone(t.outcomes), maps.Clone(t.reasons)
	return t
}

func (t totals) write(w io.Writer, counter, histogram string) {
	labelled(w, counter, "Calls made through the API.", "outcome", t.outcomes)
	single(w, "attacked_"+counter, "Those of them whose key was under attack.", t.attacked)
	name := family(w, histogram, "histogram", "How long those calls took.")
	for i, bound := range bounds {
		fmt.Fprintf(w, "%s_bucket{le=\"%v\"} %d\n", name, bound, t.within[i])
	}
	fmt.Fprintf(w, "%[1]s_bucket{le=\"+Inf\"} %[2]d\n%[1]s_count %[2]d\n%[1]s_sum %[3]v\n", name, t.count, t.seconds)
}

func single(w io.Writer, name, help string, value any) {
	fmt.Fprintln(w, family(w, name, typeOf(name), help), value)
}

func labelled(w io.Writer, name, help, label string, values map[string]uint64) {
	name = family(w, name, typeOf(name), help)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(w, "%s{%s=%q} %d\n", name, label, key, values[key])
	}
}

// family introduces a metric, and returns its full name.
func family(w io.Writer, name, kind, help string) string {
	name = "lanternway_" + name
	fmt.Fprintf(w, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n", name, help, kind)
	return name
}

func typeOf(name string) string {
	if strings.HasSuffix(name, "_total") {
		return "counter"
	}
	return "gauge"
}

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
