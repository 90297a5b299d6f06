package interop

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/testbed"
)

var (
	natPairs = flag.Int("nat-pairs", 0, "run the whole of TestNATMatrix, with so many pairs where routers keep ports")
	natIdle  = flag.Duration("nat-idle", 35*time.Second, "how long TestNATMatrix leaves each seeder idle")
)

const (
	// startLimit is how soon a transfer must have begun. The short form allows for a busy machine.
	startLimit, shortStartLimit = 30 * time.Second, 2 * time.Minute
	// toldLimit is how soon a pair must be told that only trying shows to be hopeless: at qBittorrent's second announce.
	toldLimit = 6 * time.Minute
	// natDownloaders is how many are at work at once.
	natDownloaders = 8
)

// A cell of the matrix has one seeder. Each of its downloaders is new, and so are its node, its router and its address.
type cell struct {
	seeder, downloader string
	from, to           natKind
	pairs              int
	// cure is a part of what a hopeless pair must be told. The others must get the file.
	cure string

	// took has the times from the user's request to the whole file of 32 KiB, and told those to the cure.
	took, told []time.Duration
}

func (c *cell) String() string {
	return fmt.Sprintf("%s, %s, to %s, %s", c.seeder, c.from, c.downloader, c.to)
}

func natCells() (cells []*cell) {
	add := func(seeder, downloader string, from, to natKind, pairs int, cure string) {
		cells = append(cells, &cell{seeder: seeder, downloader: downloader, from: from, to: to, pairs: pairs, cure: cure})
	}
	for _, p := range []string{"qBittorrent", "Transmission", "Kubo"} {
		add(p, p, keeps, keeps, max(*natPairs, 1), "")
		add(p, p, changes, changes, 1, "both your router and theirs change ports; on either router")
		if *natPairs > 0 {
			add(p, p, changes, keeps, 1, "their router changes ports")
			add(p, p, keeps, changes, 1, "your router changes ports")
			add(p, p, changes, forwards, 2, "")
			add(p, p, forwards, changes, 2, "")
			add(p, p, keeps, unguarded, 2, "")
			add(p, p, unguarded, keeps, 1, "turn on UPnP or forward")
		}
	}
	if *natPairs > 0 {
		add("qBittorrent", "Transmission", keeps, keeps, *natPairs, "")
		add("Transmission", "qBittorrent", keeps, keeps, *natPairs, "")
	}
	return cells
}

// TestNATMatrix has unmodified programs move a file between two homes with no open port, behind Linux's own NAT.
// "make nat-matrix" runs all of it.
func TestNATMatrix(t *testing.T) {
	t.Parallel()
	internet, cells, turns := testbed.NewInternet(t), natCells(), make(chan struct{}, natDownloaders)
	var all sync.WaitGroup
	for _, c := range cells {
		all.Go(func() { t.Run(c.String(), func(t *testing.T) { c.run(t, internet, turns) }) })
	}
	all.Wait()
	if *natPairs > 0 {
		fmt.Print(natTable(cells))
	}
}

func (c *cell) run(t *testing.T, internet *testbed.Internet, turns chan struct{}) {
	short := *natPairs == 0
	r := newNAT(t, internet, c.from, short)
	node := startBehind(r, c.from)
	file := sharers[c.seeder](r, node).share()
	awaitFound(t, internet, file.key, r.ip)
	if short {
		// A young seeder asks its tracker so often that it could find the downloader by itself. An old one does not.
		stopAnnounces(node.Host)
	}
	time.Sleep(*natIdle)
	for i := range c.pairs {
		turns <- struct{}{}
		t.Run(fmt.Sprint("pair ", i+1), func(t *testing.T) { c.download(newNAT(t, internet, c.to, short), file) })
		<-turns
	}
	if c.cure == "" && 20*len(c.took) < 19*c.pairs {
		t.Errorf("%d of %d transfers began in time", len(c.took), c.pairs)
	}
}

// stopAnnounces cuts the programs on h off from their node.
func stopAnnounces(h *testbed.Host) {
	h.Run("nft", "table inet old { chain out { type filter hook output priority 0; tcp dport { 7400, 7500 } drop; }; }")
}

func (c *cell) download(r *router, file shared) {
	node, limit := startBehind(r, c.to), startLimit
	if *natPairs == 0 {
		limit = shortStartLimit
	} else if c.from == unguarded {
		limit = toldLimit
	}
	program := sharers[c.downloader](r, node)
	began, told := time.Now(), false
	for program.fetch(file); time.Since(began) < limit; time.Sleep(100 * time.Millisecond) {
		if file.hasArrivedAt(node.Host) {
			c.took = append(c.took, time.Since(began))
			return
		}
		if c.cure != "" && !told && strings.Contains(program.complaint(file), c.cure) {
			c.told, told = append(c.told, time.Since(began)), true
		}
		if told {
			limit = min(limit, time.Duration(min(*natPairs, 1))*startLimit) // The whole matrix also sees that it was true.
		}
	}
	found, _ := node.Try(r.internet.Program, "find", file.key)
	if c.cure == "" {
		// One such pair is allowed, and the log of a test that passes is not shown.
		fmt.Printf("%v: no transfer in %v\n%s\n%s\n", c, limit, found, r.Run("sh", "-c", "conntrack -L | grep -E '=(6881|4001) '; true"))
	} else if foreseen := strings.Contains(found, c.cure) || c.from == unguarded; !told || !foreseen {
		r.t.Errorf("a hopeless pair is not told %q, but\n%s\n%s", c.cure, program.complaint(file), found)
	}
}

func natTable(cells []*cell) string {
	var table strings.Builder
	table.WriteString("| Seeder | Its router | Downloader | Its router | Within 30 s | Median, longest | Told the cure |\n")
	table.WriteString("|---|---|---|---|---|---|---|\n")
	for _, c := range cells {
		var took, told string
		if slices.Sort(c.took); len(c.took) > 0 {
			took = fmt.Sprintf("%.1f s, %.1f s", c.took[len(c.took)/2].Seconds(), slices.Max(c.took).Seconds())
		}
		if len(c.told) > 0 {
			told = fmt.Sprintf("after %.1f s", slices.Max(c.told).Seconds())
		}
		fmt.Fprintf(&table, "| %s | %s | %s | %s | %d of %d | %s | %s |\n",
			c.seeder, c.from, c.downloader, c.to, len(c.took), c.pairs, took, told)
	}
	return table.String()
}
