package main

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	network := filepath.Join(dir, "network.toml")
	if out, err := exec.Command("lanternway", "network", "new", "club", "--out", network, "--difficulty", "1").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	node := exec.Command("lanternway", "node", "--data", dir, "--network", network, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
	log, _ := node.StderrPipe()
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(log); lines.Scan() && !strings.Contains(lines.Text(), "msg=started"); {
	}
	log.Close()
	node.Process.Signal(syscall.SIGTERM) // It logs that it has stopped.
	if err := node.Wait(); err != nil {
		t.Errorf("the node ended with %v", err)
	}
}
