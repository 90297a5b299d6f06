package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/lab/check"
)

// bulky are the parts of a report that are for charts and inquiries, and are not figures.
var bulky = []string{"waits", "first_waits", "timeline", "evidence", "failures", "expectations", "faults"}

// figures lists a report's figures one to a line, each under the path that a scenario's bounds use. It leaves out
// those that are zero. That is small enough to commit beside a claim, and two of them can be compared with diff.
func figures(r *check.Report) ([]byte, error) {
	text, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	var tree map[string]any
	if err := json.Unmarshal(text, &tree); err != nil {
		return nil, err
	}
	var out bytes.Buffer
	out.WriteString("# The figures of one run of lanternway-lab. Those that are not listed are 0.\n")
	for _, name := range []string{"warnings", "scenario", "mode", "nodes", "replay", "commit", "passed", "notes"} {
		list(&out, name, tree[name])
		delete(tree, name)
	}
	delete(tree, "seed") // As a float it may have been rounded.
	fmt.Fprintf(&out, "seed = %d\n", r.Seed)
	for _, e := range r.Expectations {
		if !e.Held {
			list(&out, "missed", e.Field+" "+e.Bound)
		}
	}
	list(&out, "", tree)
	return out.Bytes(), nil
}

func list(out *bytes.Buffer, path string, value any) {
	switch v := value.(type) {
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(v)) {
			if !slices.Contains(bulky, name) {
				list(out, strings.TrimPrefix(path+"."+name, "."), v[name])
			}
		}
	case []any:
		for _, item := range v {
			list(out, path, item)
		}
	case float64:
		if v != 0 {
			fmt.Fprintf(out, "%s = %s\n", path, strconv.FormatFloat(v, 'g', 8, 64))
		}
	case nil:
		if strings.HasSuffix(path, "_ms") {
			fmt.Fprintf(out, "%s = %s\n", path, never)
		}
	default:
		fmt.Fprintf(out, "%s = %v\n", path, v)
	}
}
