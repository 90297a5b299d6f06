package child

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func start(t *testing.T, log string, command ...string) *Process {
	t.Helper()
	p, err := Start(exec.Command(command[0], command[1:]...), log)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func TestEachLifeIsAppendedToTheLogAndItsEndIsReported(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	first := start(t, log, "echo", "one").Wait()
	second := start(t, log, "sh", "-c", "echo two >&2; exit 3")
	if first != nil || second.Wait() == nil || second.Fate() != "exit status 3" {
		t.Errorf("they ended with %v and %s", first, second.Fate())
	}
	if text, _ := os.ReadFile(log); string(text) != "one\ntwo\n" {
		t.Errorf("the log has %q", text)
	}
}

func TestAChildThatDoesNotStopInTimeIsKilled(t *testing.T) {
	p := start(t, "", "sleep", "3600")
	p.StopWithin(syscall.SIGSTOP, time.Millisecond)
	if p.Fate() != "signal: killed" {
		t.Error(p.Fate())
	}
}

func TestAChildEndsWithTheThreadThatStartedIt(t *testing.T) {
	started := make(chan *Process)
	var onThread func()
	onThread = func() {
		runtime.LockOSThread()
		if syscall.Gettid() == os.Getpid() { // Go never ends the main thread.
			go onThread()
			return
		}
		p, _ := Start(exec.Command("sleep", "120"), "")
		started <- p
	}
	go onThread()
	if p := <-started; p == nil || p.Wait() == nil {
		t.Error("it did not start, or ran to its end")
	}
}
