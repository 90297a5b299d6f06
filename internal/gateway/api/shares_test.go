package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

func TestAFoldersFirstKeyOvertakesItsOtherFiles(t *testing.T) {
	testnet, _ := startNetwork(t, 8)
	node, server, mux := testnet.Nodes[0], listen(t), http.NewServeMux()
	// At this cap the files take many times as long as the test waits for anything.
	if err := node.SetUploadCap(lanternway.MinUploadCap); err != nil {
		t.Fatal(err)
	}
	mux.Handle(SharesPattern, SharesOf(node, lease.Of(node), nil))
	server.Open(mux)
	const batches = 10
	var last lanternway.Key
	for batch := range batches {
		var change ShareChange
		for i := range MaxBatch {
			last = lanternway.KeyFromSHA256(sha256.Sum256(fmt.Append(nil, batch, i)))
			change.Files = append(change.Files, SharedFile{Key: last, Addresses: []string{"https://example.org/a"}})
		}
		if batch == batches-1 {
			change.First = last
		}
		if _, err := server.Client().Share(t.Context(), "films", change); err != nil {
			t.Fatal(err)
		}
	}
	var queued int
	eventually(t, "the first key is saved", func() bool {
		var known []lanternway.Publication
		known, queued = node.Progress([]lanternway.Key{last})
		return len(known) == 1 && known[0].Saved
	})
	if queued < batches*MaxBatch/2 {
		t.Errorf("only %d files were left by then", queued)
	}
}
