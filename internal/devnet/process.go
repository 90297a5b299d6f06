package devnet

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// stopTime is how long a node has to stop by itself. A paused one never would.
const stopTime = 3 * time.Second

type process struct {
	*os.Process
	log   string
	ended chan struct{}
}

// run starts command, which appends its output to the file at log.
func run(command []string, log string) (*process, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, diesWithParent()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{Process: cmd.Process, log: log, ended: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Users kill nodes on purpose.
		close(p.ended)
	}()
	return p, nil
}

func (p *process) stop() {
	if p.Signal(syscall.SIGTERM) == nil {
		select {
		case <-p.ended:
		case <-time.After(stopTime):
		}
	}
	_ = p.Kill() // It fails only if the process has ended.
	<-p.ended
}

func (p *process) lastWords() string {
	log, _ := os.ReadFile(p.log)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return "  " + strings.Join(lines[max(len(lines)-3, 0):], "\n  ")
}
