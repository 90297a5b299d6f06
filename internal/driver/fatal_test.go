package driver

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/ledger"
)

func TestAPanicUnderTheCoresLockEndsTheProcessThoughItsCallerRecovers(t *testing.T) {
	const variable, cause = "LANTERNWAY_TEST_PANIC_IN", "the core is half changed"
	ways := map[string]func(*Driver){
		"Use":     func(d *Driver) { _ = d.Ledger().Use(func(ledger.Book) { panic(cause) }) },
		"Inspect": func(d *Driver) { d.Inspect(func(*dht.Peer, time.Time) { panic(cause) }) },
	}
	if way := ways[os.Getenv(variable)]; way != nil {
		d := start(t, Config{Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: noDisk{}})
		defer func() { _ = recover() }() // So does net/http.
		way(d)
		return
	}
	for name := range ways {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+name)
		output, err := child.CombinedOutput()
		saysWhere := strings.Contains(string(output), "fatal_test.go")
		if err == nil || !strings.Contains(string(output), "panic: "+cause) || !saysWhere {
			t.Errorf("after a panic in %s, the process ended with %v and this output:\n%s", name, err, output)
		}
	}
}
