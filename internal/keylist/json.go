package keylist

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
)

// readJSON reads any number of documents. One is a key in a string, a list of those, or an object whose fields are
// named like the headings of a table. An object may also hold the list, as what "lanternway list --json" prints does.
func readJSON(r io.Reader, yield func(Entry) bool) {
	for documents := json.NewDecoder(r); ; {
		var document any
		if err := documents.Decode(&document); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			if rest, _ := io.ReadAll(documents.Buffered()); strings.TrimSpace(string(rest)) == "```" {
				return // It was pasted from a chat, in a fence.
			}
			yield(Entry{Err: fmt.Errorf("%w: the list begins as JSON, and then: %w", lanternway.ErrInvalid, err)})
			return
		}
		for _, e := range entriesOf(document) {
			if !yield(e) {
				return
			}
		}
	}
}

// containers are the fields that hold the list in the answers of this node and of Transmission.
var containers = []string{"publications", "arguments", "torrents"}

var errNoField = fmt.Errorf(`%w: some JSON in the list is neither a key nor an object with a "key" or a "hash"`,
	lanternway.ErrInvalid)

func entriesOf(value any) (entries []Entry) {
	switch v := value.(type) {
	case string:
		c, err := lanternway.ParseContent(v)
		return []Entry{{Content: c, Err: err}}
	case []any:
		for _, item := range v {
			entries = append(entries, entriesOf(item)...)
		}
		return entries
	case map[string]any:
		return entriesOfObject(v)
	}
	return []Entry{{Err: errNoField}}
}

func entriesOfObject(object map[string]any) (entries []Entry) {
	var name string
	found := false
	for _, field := range slices.Sorted(maps.Keys(object)) {
		c, notAKey := lanternway.ParseContent(field)
		switch value := object[field]; {
		case notAKey == nil: // as from ipfs pin ls
			entries, found = append(entries, Entry{Content: c}), true
		case value == "" || value == nil:
		case keyHeading.MatchString(field) || slices.Contains(containers, field):
			entries, found = append(entries, entriesOf(value)...), true
		case nameHeading.MatchString(field):
			text, _ := value.(string)
			name = cmp.Or(name, text)
		}
	}
	if !found {
		return []Entry{{Err: errNoField}}
	}
	for i := range entries {
		entries[i].Name = cmp.Or(entries[i].Name, name)
	}
	return entries
}
