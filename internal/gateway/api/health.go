package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
)

// healthPath is for supervisors, who may have no token.
const healthPath = "/healthz"

var errUnhealthy = errors.New("the node is not doing its job")

// Health is the answer of a node that is doing its job.
type Health struct {
	// Code is that of the first finding of its diagnosis.
	Code string `json:"code"`
}

// Health fails with a [*Problem] unless the node is doing its job.
func (c *Client) Health(ctx context.Context) (Health, error) {
	return callOnce[Health](ctx, c, request{method: http.MethodGet, path: healthPath})
}

// health leaves out a finding's Detail, since that may name addresses and paths.
func (h *handlers) health(w http.ResponseWriter, r *http.Request) error {
	findings := diagnose(h.patient(r))
	if f := failing(findings); f != nil {
		p := ProblemOf(fmt.Errorf("%w: %s", errUnhealthy, f.Code))
		p.Hint = f.Title + ". " + cmp.Or(f.Fix, "Wait.")
		return p
	}
	send(w, Health{findings[0].Code})
	return nil
}

// failing returns the first of findings that keeps a node from doing its job, or nil.
func failing(findings []Finding) *Finding {
	for _, f := range findings {
		if f.Level == levelProblem || f.Code == "joining" {
			return &f
		}
	}
	return nil
}
