package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/lanternway/lanternway/internal/devnet"
)

// patience bounds a wait for something that is sure to happen.
const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	// A race in a node must fail the test, and its exit must not be put off.
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	testscript.Main(m, map[string]func(){"lanternway": main})
}

// TestScripts runs testdata/*.txtar, with these commands beside testscript's own:
//
//	exits CODE ARGS...   run lanternway, and check its exit code
//	start NAME ARGS...   run lanternway in the background, with its output in NAME.log
//	await FILE REGEXP    wait for a match, and set a variable for each named group
//	signal NAME SIGNAL   send it INT, TERM or KILL, and wait for it to end
//	nodes DIR            set $API1, $LISTEN1, $PEER1, $API2... from DIR/nodes.json
//	hashes N FILE        write a list of the first N numbers, as hashes
//	announce API N PORT [EVENT]   tell a tracker of the torrent whose hash is the number N
//	finds API N REGEXP   wait until what find prints for that hash matches
//	get URL [METHOD]     print the body of the answer
//	call STATUS METHOD URL [BODY]   check the status, and that the request and the answer agree with openapi.json
//	gone                 wait until their processes have ended (Linux only)
func TestScripts(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		// Under nohup the nodes would inherit that, and a script that hangs up on one would wait for ever.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	t.Parallel()
	testscript.Run(t, testscript.Params{
		Dir: "testdata", RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", os.Getenv("GORACE"))
			env.Setenv("HOME", env.WorkDir)
			env.Setenv(apiVariable, "127.0.0.1:1") // So that no script reaches the user's own node.
			env.Values[background{}] = map[string]*exec.Cmd{}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "start": start, "await": await, "signal": sendSignal, "nodes": setNodes, "gone": gone, "hashes": writeHashes,
			"announce": announce, "finds": finds, "get": get, "call": call,
		},
	})
}

type background struct{}

func started(ts *testscript.TestScript) map[string]*exec.Cmd {
	return ts.Value(background{}).(map[string]*exec.Cmd)
}

func exits(ts *testscript.TestScript, _ bool, args []string) {
	code, err := 0, ts.Exec("lanternway", args[1:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	if ts.Check(err); strconv.Itoa(code) != args[0] {
		ts.Fatalf("the exit code is %d, want %s", code, args[0])
	}
}

func start(ts *testscript.TestScript, _ bool, args []string) {
	log, err := os.Create(ts.MkAbs(args[0] + ".log"))
	ts.Check(err)
	defer log.Close()
	cmd := exec.Command("lanternway", args[1:]...)
	cmd.Env = append(os.Environ(), "HOME="+ts.Getenv("HOME"), "XDG_CONFIG_HOME=", "XDG_DATA_HOME=")
	cmd.Dir, cmd.Stdout, cmd.Stderr = ts.MkAbs("."), log, log
	ts.Check(cmd.Start())
	started(ts)[args[0]] = cmd
	ts.Defer(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		cmd.Wait()
	})
}

func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[1])
	if !eventually(func() bool { return pattern.MatchString(ts.ReadFile(args[0])) }) {
		ts.Fatalf("no match in:\n%s", ts.ReadFile(args[0]))
	}
	for i, match := range pattern.FindStringSubmatch(ts.ReadFile(args[0])) {
		if name := pattern.SubexpNames()[i]; name != "" {
			ts.Setenv(name, match)
		}
	}
}

func sendSignal(ts *testscript.TestScript, _ bool, args []string) {
	cmd := started(ts)[args[0]]
	ts.Check(cmd.Process.Signal(map[string]os.Signal{"INT": os.Interrupt, "TERM": syscall.SIGTERM, "HUP": syscall.SIGHUP, "KILL": os.Kill}[args[1]]))
	if err := cmd.Wait(); err != nil && args[1] != "KILL" {
		ts.Fatalf("%v:\n%s", err, ts.ReadFile(args[0]+".log"))
	}
}

func setNodes(ts *testscript.TestScript, _ bool, args []string) {
	nodes, err := devnet.List(ts.MkAbs(args[0]))
	ts.Check(err)
	for i, n := range nodes {
		for name, value := range map[string]any{"PID": n.PID, "API": n.API, "LISTEN": n.Listen, "PEER": n.Peer} {
			ts.Setenv(fmt.Sprint(name, i+1), fmt.Sprint(value))
		}
	}
}

func writeHashes(ts *testscript.TestScript, _ bool, args []string) {
	n, err := strconv.Atoi(args[0])
	ts.Check(err)
	var list []byte
	for i := range n {
		list = fmt.Appendf(list, "%040d\n", i)
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), list, 0o600))
}

func announce(ts *testscript.TestScript, _ bool, args []string) {
	hash, err := hex.DecodeString(fmt.Sprintf("%040s", args[1]))
	ts.Check(err)
	query := url.Values{"info_hash": {string(hash)}, "port": {args[2]}, "event": args[3:], "numwant": {"0"}, "left": {"0"}}
	response, err := http.Get(args[0] + "/announce?" + query.Encode())
	ts.Check(err)
	ts.Check(response.Body.Close())
}

func get(ts *testscript.TestScript, _ bool, args []string) {
	request, err := http.NewRequest(append(args, http.MethodGet)[1], args[0], nil)
	ts.Check(err)
	response, err := http.DefaultClient.Do(request)
	ts.Check(err)
	defer response.Body.Close()
	_, err = io.Copy(ts.Stdout(), response.Body)
	ts.Check(err)
}

func finds(ts *testscript.TestScript, _ bool, args []string) {
	var said []byte
	if !eventually(func() bool {
		said, _ = exec.Command("lanternway", "find", fmt.Sprintf("%040s", args[1]), "--no-check", "--api", args[0]).CombinedOutput()
		return regexp.MustCompile(args[2]).Match(said)
	}) {
		ts.Fatalf("find says:\n%s", said)
	}
}

func gone(ts *testscript.TestScript, _ bool, _ []string) {
	for i := 1; ts.Getenv(fmt.Sprint("PID", i)) != ""; i++ {
		// A process that has ended has no command line, even before it is reaped.
		if !eventually(func() bool {
			command, _ := os.ReadFile("/proc/" + ts.Getenv(fmt.Sprint("PID", i)) + "/cmdline")
			return len(command) == 0
		}) {
			ts.Fatalf("node %d is still running", i)
		}
	}
}

func eventually(done func() bool) bool {
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			return false
		}
	}
	return true
}
