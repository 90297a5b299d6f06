package via_test

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
)

// "make js" gives this flag, and the tests of lying gateways then have the JavaScript package for their reader.
var installed = flag.String("js", "", "the `FOLDER` in which the JavaScript package is installed, beside a copy of js/test")

func TestMain(m *testing.M) {
	if flag.Parse(); *installed != "" {
		readers = map[string]reader{"js": readInNode}
	}
	os.Exit(m.Run())
}

func node(t *testing.T, env string, args ...string) []byte {
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir, cmd.Env = *installed, []string{env}
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return out
}

func readInNode(t *testing.T, r request) (o outcome) {
	link, _ := publictest.Network().Link()
	text, _ := json.Marshal(struct {
		request
		Content string
	}{r, content.String()})
	if out := node(t, "TZ=UTC", "reader.js", link, string(text)); json.Unmarshal(out, &o) != nil {
		t.Fatalf("got %s", out)
	}
	return o
}

// An owner can sign any bytes, and must not be able to show the two clients different things by that.
func TestBothClientsAgreeOnRecordsThatAreChangedAtRandomAndSigned(t *testing.T) {
	if *installed == "" {
		t.Skip(`"make js" runs this`)
	}
	random, good := rand.New(rand.NewPCG(testseed.Mix(1), 2)), newCases()
	good = slices.DeleteFunc(good, func(v vector) bool { return v.Verdict != "found" })
	var cases []vector
	for range 1000 {
		v := good[random.IntN(len(good))]
		body := bodyOf(v.Signed)
		const fields = record.KeySize + 32
		switch at := fields + random.IntN(min(len(body)-fields, 70)); random.IntN(8) {
		case 0:
			body = body[:at]
		case 1:
			body = slices.Insert(body, at, byte(random.IntN(4)))
		default:
			body[at] ^= 1 << random.IntN(8)
		}
		v.Signed = signRaw(owners()[0], body)
		// A time that is near the vectors' own would pass while Node runs.
		if r, err := record.Parse(string(v.Signed)); err != nil || r.Expires().Sub(vectorTime).Abs().Minutes() > 12 {
			cases = append(cases, v)
		}
	}
	all, path := judged(t, cases), filepath.Join(t.TempDir(), "vectors.json")
	for i := range all.Cases {
		all.Cases[i].Shown = nil // The two libraries of multiaddrs do not know the same protocols.
	}
	all.write(t, path)
	node(t, "VECTORS="+path, "vectors.test.js")
}
