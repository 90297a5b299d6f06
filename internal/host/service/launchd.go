//go:build !windows

package service

import (
	"errors"
	"fmt"
	"html"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const label = "org.lanternway.node"

// launchd manages one user's launch agent. An agent has the user's own data folder and config file, and needs no administrator.
type launchd struct {
	home      string
	uid       int
	launchctl func(args ...string) error
}

// The node is started again if it fails, and not if it was told to stop.
const plist = `<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0">
<dict>
	<key>Label</key><string>%s</string>
	<key>ProgramArguments</key>
	<array>%s
	</array>
	<key>RunAtLoad</key><true/>
	<key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
	<key>StandardErrorPath</key><string>%s</string>
</dict>
</plist>
`

func (l launchd) install(command []string) error {
	var arguments strings.Builder
	for _, word := range command {
		fmt.Fprintf(&arguments, "\n\t\t<string>%s</string>", html.EscapeString(word))
	}
	if err := l.stop(); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(l.plist()), 0o755), os.MkdirAll(filepath.Dir(l.log()), 0o755)); err != nil {
		return err
	}
	if err := os.WriteFile(l.plist(), fmt.Appendf(nil, plist, label, &arguments, html.EscapeString(l.log())), 0o644); err != nil {
		return err
	}
	return l.launchctl("bootstrap", l.domain(), l.plist())
}

func (l launchd) uninstall() error {
	if err := l.stop(); err != nil {
		return err
	}
	err := os.Remove(l.plist())
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotInstalled
	}
	return err
}

// stop unloads the agent if it is loaded. launchctl may return before that is done, and refuses to load it again until then.
func (l launchd) stop() error {
	agent := l.domain() + "/" + label
	refusal := l.launchctl("bootout", agent)
	// launchd kills a process that has not stopped after 20 seconds.
	for began := time.Now(); l.launchctl("print", agent) == nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			return errors.Join(errors.New("the service does not stop"), refusal)
		}
	}
	return nil
}

func (l launchd) domain() string { return fmt.Sprint("gui/", l.uid) }
func (l launchd) plist() string  { return filepath.Join(l.home, "Library/LaunchAgents", label+".plist") }
func (l launchd) log() string    { return filepath.Join(l.home, "Library/Logs/lanternway.log") }

func launchctl(args ...string) error {
	if output, err := exec.Command("/bin/launchctl", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("launchctl %s: %w: %s", args[0], err, output)
	}
	return nil
}
