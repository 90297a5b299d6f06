package main

import (
	"bufio"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
)

// The node is held up in its start by a named pipe in place of its blocklist, and its disk arrives meanwhile.
func TestANodeWhoseDiskComesLateTakesTheTokenOnIt(t *testing.T) {
	t.Parallel()
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	dir, disk := filepath.Join(t.TempDir(), "data"), t.TempDir()
	earlier, err := lanternway.Start(t.Context(), lanternway.Config{Dir: disk, Network: lanternway.NewDevnet(), Listen: "127.0.0.1:0"})
	must(err)
	token, err := files.Token(filepath.Join(disk, "token"))
	pipe, receipts := filepath.Join(dir, files.BlockedName), filepath.Join(dir, "receipts")
	must(err, earlier.Close(), os.Mkdir(dir, 0o700), syscall.Mkfifo(pipe, 0o600))

	node := exec.Command("lanternway", "node", "--data", dir, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0",
		"--token-file", filepath.Join(dir, "token"), "--receipts", receipts)
	log, err := node.StderrPipe()
	must(err, node.Start())
	defer node.Wait()
	defer node.Process.Kill()
	holdUp, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	must(err, os.Rename(dir, dir+" covered"), os.Rename(disk, dir), holdUp.Close())

	lines := bufio.NewScanner(log)
	for !strings.Contains(lines.Text(), "msg=started") {
		if last := lines.Text(); !lines.Scan() {
			t.Fatalf("the node has ended: %s", last)
		}
	}
	url := regexp.MustCompile(`api=(\S+)`).FindStringSubmatch(lines.Text())[1]
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/status?token="+token, nil)
	must(err)
	request.Header.Set("X-Forwarded-For", "192.0.2.1") // It then needs the token.
	answer, err := http.DefaultClient.Do(request)
	must(err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK || files.Absent(receipts) {
		t.Errorf("the disk's token gets %s; it lacks a file for receipts: %v", answer.Status, files.Absent(receipts))
	}
}
