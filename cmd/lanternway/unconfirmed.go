package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/lanternway/lanternway/internal/gateway/api"
)

const unconfirmedHeading = "Unconfirmed (signed and live, but there may be newer records or more):"

// printUnconfirmed shows the records that a lookup had verified when it failed with err, if any.
func printUnconfirmed(to io.Writer, err error) {
	records := api.Unconfirmed(err)
	if len(records) > 0 {
		_, _ = fmt.Fprintln(to, unconfirmedHeading) // results keeps its own errors.
	}
	for _, r := range records {
		if r.Value != nil {
			printValue(*r.Value)
		} else {
			_, _ = fmt.Fprintln(to, recordLine(r))
		}
	}
}

// noteMore says that a cursor leads on from an answer, and why if that is not for its limit.
func noteMore(to io.Writer, a api.Answer) {
	if a.Next == "" {
		return
	}
	if a.Reason == "" {
		_, _ = fmt.Fprintf(to, "There may be more: raise --limit, or go on with --cursor=%s\n", a.Next)
		return
	}
	why := cmp.Or(a.Reason.Sentence(), printable(string(a.Reason))+".")
	_, _ = fmt.Fprintf(to, "There may be more. %s Try again later, or go on with --cursor=%s\n", why, a.Next)
}
