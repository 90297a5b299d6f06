package devnet

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestTheGoGuidesProgramCanRunBesideADevnet(t *testing.T) {
	guide, err := os.ReadFile("../../docs/guides/go.md")
	listen := regexp.MustCompile(`Listen: ":(\d+)"`).FindSubmatch(guide)
	if err != nil || listen == nil {
		t.Fatalf("the guide has no such program: %v", err)
	}
	if port, _ := strconv.Atoi(string(listen[1])); port >= firstBlock && port < lastBlock+blockSize {
		t.Errorf("a devnet may take port %d", port)
	}
}
