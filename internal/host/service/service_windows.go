package service

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/eventlog"
	"golang.org/x/sys/windows/svc/mgr"
)

const name = "lanternway"

// account is a virtual one. It has no password and no rights, and Windows gives it a private profile, where the node keeps its data.
const account = `NT SERVICE\` + name

// Install is described with the package. It copies the program to Program Files, since the service cannot read a user's folders.
func Install(args []string) (notes string, err error) {
	m, err := connect()
	if err != nil {
		return "", err
	}
	defer m.Disconnect() //nolint:errcheck // Nothing is lost if a handle stays open.
	if err := remove(m); err != nil && !errors.Is(err, ErrNotInstalled) {
		return "", err
	}
	program, err := copyProgram()
	if err != nil {
		return "", err
	}
	s, err := m.CreateService(name, program, mgr.Config{
		DisplayName: "Lanternway node", Description: "Finds who has a file, without servers.",
		StartType: mgr.StartAutomatic, ServiceStartName: account,
	}, args...)
	if err != nil {
		return "", fmt.Errorf("cannot create the service: %w", err)
	}
	defer s.Close()
	if err := errors.Join(eventlog.InstallAsEventCreate(name, eventlog.Error|eventlog.Warning|eventlog.Info), s.Start()); err != nil {
		return "", fmt.Errorf("cannot start the service: %w", err)
	}
	restart := []mgr.RecoveryAction{{Type: mgr.ServiceRestart, Delay: 10 * time.Second}}
	if err := errors.Join(s.SetRecoveryActions(restart, 0), s.SetRecoveryActionsOnNonCrashFailures(true)); err != nil {
		notes = fmt.Sprintf("The node may not be started again if it fails: %v\n", err)
	}
	return notes + fmt.Sprintf(`The node starts with Windows, and logs to the Event Viewer, under Application.
Windows does not ask whether a service may be reached. To let other peers in, run:
  netsh advfirewall firewall add rule name=Lanternway dir=in action=allow protocol=UDP program="%s"`, program), nil
}

// Uninstall is described with the package.
func Uninstall() error {
	m, err := connect()
	if err != nil {
		return err
	}
	defer m.Disconnect() //nolint:errcheck // Nothing is lost if a handle stays open.
	return remove(m)
}

// Run is described with the package. Unless the service manager started this process, it only calls run.
func Run(ctx context.Context, run func(ctx context.Context, log io.Writer) error) error {
	h := &handler{ctx: ctx, run: run}
	err := svc.Run(name, h)
	if errors.Is(err, windows.ERROR_FAILED_SERVICE_CONTROLLER_CONNECT) {
		return run(ctx, os.Stderr)
	}
	return errors.Join(err, h.err)
}

type handler struct {
	ctx context.Context
	run func(context.Context, io.Writer) error
	err error
}

// Execute says at once that the service runs, since a mint takes longer than Windows waits for a start.
func (h *handler) Execute(_ []string, requests <-chan svc.ChangeRequest, status chan<- svc.Status) (ownCode bool, exitCode uint32) {
	events, err := eventlog.Open(name)
	if h.err = err; err != nil {
		return true, 1
	}
	defer events.Close()
	ctx, stop := context.WithCancel(h.ctx)
	defer stop()
	done := make(chan error)
	go func() { done <- h.run(ctx, eventWriter{events}) }()
	status <- svc.Status{State: svc.Running, Accepts: svc.AcceptStop | svc.AcceptShutdown}
	for {
		select {
		case request := <-requests:
			if request.Cmd == svc.Interrogate {
				status <- request.CurrentStatus
			} else if request.Cmd == svc.Stop || request.Cmd == svc.Shutdown {
				status <- svc.Status{State: svc.StopPending, WaitHint: uint32(stopWait.Milliseconds())}
				stop()
			}
		case h.err = <-done:
			if h.err == nil {
				return false, 0
			}
			_ = events.Error(1, h.err.Error()) // There is nowhere else to say it.
			return true, 1
		}
	}
}

// An eventWriter makes an event of each line of a log.
type eventWriter struct{ events *eventlog.Log }

func (w eventWriter) Write(line []byte) (int, error) {
	text, report := strings.TrimSpace(string(line)), w.events.Warning
	if strings.Contains(text, " level=INFO ") {
		report = w.events.Info
	}
	return len(line), report(1, text)
}

func connect() (*mgr.Mgr, error) {
	m, err := mgr.Connect()
	if errors.Is(err, windows.ERROR_ACCESS_DENIED) {
		err = errors.New("run this in a terminal that was opened as administrator")
	}
	return m, err
}

const stopWait = 30 * time.Second

// remove returns once the service is gone, which is only after its process has stopped.
func remove(m *mgr.Mgr) error {
	_ = eventlog.Remove(name) // It may never have been registered.
	s, err := m.OpenService(name)
	if errors.Is(err, windows.ERROR_SERVICE_DOES_NOT_EXIST) {
		return ErrNotInstalled
	} else if err != nil {
		return err
	}
	_, _ = s.Control(svc.Stop) // It may have stopped already.
	if err := errors.Join(s.Delete(), s.Close()); err != nil {
		return fmt.Errorf("cannot remove the service: %w", err)
	}
	return persist(func() error {
		s, err := m.OpenService(name)
		if err != nil {
			return nil
		}
		return errors.Join(errors.New("the service does not go away; close the Services window if it is open"), s.Close())
	})
}

// copyProgram returns the path of a copy of this program that only administrators can change.
func copyProgram() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	folder, err := windows.KnownFolderPath(windows.FOLDERID_ProgramFiles, 0)
	if err != nil {
		return "", err
	}
	path := filepath.Join(folder, "Lanternway", "lanternway.exe")
	if strings.EqualFold(self, path) {
		return path, nil
	}
	program, err := os.ReadFile(self)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
		return "", err
	}
	// The last service's process may still have the file open.
	return path, persist(func() error { return os.WriteFile(path, program, 0o755) })
}

// persist calls try until it succeeds, or for as long as a service may take to stop.
func persist(try func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil || time.Since(began) > stopWait {
			return err
		}
	}
}
