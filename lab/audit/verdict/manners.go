package verdict

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// manners holds a call to its deadline, and to the API's description.
func (j *judge) manners(c *history.Call) {
	if j.interrupted(c) {
		return
	}
	deadline := lookupDeadline * time.Duration(max(c.Pages, 1))
	if c.Writes() {
		deadline = publishDeadline
	}
	if c.Online {
		deadline += onlineTime
	}
	j.report.try(Overdue)
	if took := c.End - c.Start; took > deadline+overtime+2*j.stall(c.Node, during(c))*time.Duration(max(c.Pages, 1)) {
		// Nothing bounds how long a squeezed process waits for its core, so its time runs from the end of the squeeze.
		if j.suffers(c.Node, span{c.End - deadline - overtime, c.End}, history.Squeeze) {
			j.report.note("calls that were overdue at a squeezed node", c)
		} else {
			j.report.add(Overdue, fmt.Sprint("it took ", took), c)
		}
	}
	j.report.try(Interface)
	if why := rudeness(c); why != "" {
		j.report.add(Interface, why, c)
	}
}

func rudeness(c *history.Call) string {
	allowed := []int{http.StatusOK, http.StatusServiceUnavailable}
	switch {
	case c.Reads():
		allowed = append(allowed, http.StatusNotFound, http.StatusGatewayTimeout)
	case c.Batch || c.Op == history.Hoard:
		allowed[0] = http.StatusAccepted
	case c.Draw == "host" || c.Draw == "origin":
		allowed = []int{http.StatusForbidden}
	case c.Op == history.Misuse:
		allowed = []int{http.StatusBadRequest, http.StatusUnprocessableEntity}
	}
	if !slices.Contains(allowed, c.Status) {
		return fmt.Sprintf("the status is not one of %v", allowed)
	}
	if c.Malformed != "" || !c.Reads() {
		return c.Malformed
	}
	if len(unconfirmed(c)) > 0 && c.Status != http.StatusGatewayTimeout {
		return "unconfirmed records came without a time-out"
	}
	pages := map[int][]string{}
	for _, r := range c.Records {
		if !r.Settled() {
			continue
		}
		if slices.Contains(pages[r.Page], r.Owner) || len(pages[r.Page]) == c.Limit {
			return "a page has an owner twice, or more records than were asked for"
		}
		pages[r.Page] = append(pages[r.Page], r.Owner)
	}
	if c.Status == http.StatusOK && len(pages) == 0 {
		return "an answer without records is not a 404"
	}
	return presenceRudeness(c)
}
