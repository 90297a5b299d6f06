package lanternway

import (
	"reflect"
	"testing"
)

func TestASummaryAgreesWithTheStatus(t *testing.T) {
	t.Parallel()
	n := testnet(t, 10).Nodes[3]
	provide(t, n, keyNamed("summed up"))
	eventually(t, "both show a serving node with two records", func() bool {
		got, s := n.Summary(), n.Status()
		want := Summary{
			Role: Serving, Addresses: s.Addresses, Overload: s.Overload, Uptime: got.Uptime,
			Published: 2, Unsaved: s.Unsaved, Queued: s.Queued, UploadCap: s.UploadCap,
		}
		return reflect.DeepEqual(got, want) && len(got.Addresses) > 0 && got.Uptime > 0
	})
}
