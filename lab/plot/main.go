// Plot draws one field of many reports, as SVG on standard output.
//
//	plot [-logx] [-logy] [-percent] TITLE XLABEL FIELD DIR
//
// Each DIR/SERIES/X/report.json gives the point at X of a series. FIELD is named as
// in a scenario's [expect]. docs/figures/sweep makes such folders.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/lab/chart"
)

func main() {
	log.SetFlags(0)
	c := chart.Chart{Dots: true}
	flag.BoolVar(&c.X.Log, "logx", false, "use a logarithmic x axis")
	flag.BoolVar(&c.Y.Log, "logy", false, "use a logarithmic y axis")
	percent := flag.Bool("percent", false, "show x as a percentage")
	if flag.Parse(); flag.NArg() != 4 {
		log.Fatal("usage: plot [-logx] [-logy] [-percent] TITLE XLABEL FIELD DIR")
	}
	c.Title, c.X.Label, c.Y.Label = flag.Arg(0), flag.Arg(1), flag.Arg(2)
	if *percent {
		c.X.Format = chart.Percent
	}
	if strings.HasSuffix(c.Y.Label, "success") {
		c.Y.Format = chart.Percent
	}
	if !c.Y.Log {
		c.Y.Include = []float64{0}
	}
	var err error
	if c.Series, err = readSeries(flag.Arg(3), c.Y.Label); err != nil {
		log.Fatalf("plot: %v", err)
	}
	fmt.Print(c.SVG())
}

func readSeries(dir, field string) (all []chart.Series, err error) {
	names, err := os.ReadDir(dir)
	for _, name := range names {
		s := chart.Series{Name: name.Name()}
		paths, _ := filepath.Glob(filepath.Join(dir, s.Name, "*", "report.json"))
		for _, path := range paths {
			point, err := readPoint(path, field)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			s.Points = append(s.Points, point)
		}
		slices.SortFunc(s.Points, func(a, b [2]float64) int { return cmp.Compare(a[0], b[0]) })
		all = append(all, s)
	}
	return all, err
}

func readPoint(path, field string) (point [2]float64, err error) {
	if point[0], err = strconv.ParseFloat(filepath.Base(filepath.Dir(path)), 64); err != nil {
		return point, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return point, err
	}
	var value any
	if err := json.Unmarshal(text, &value); err != nil {
		return point, err
	}
	for name := range strings.SplitSeq(field, ".") {
		fields, _ := value.(map[string]any)
		var ok bool
		if value, ok = fields[name]; !ok {
			return point, fmt.Errorf("it has no field %q", field)
		}
	}
	// A report has null for a wait that never ended.
	point[1] = math.Inf(1)
	if y, ok := value.(float64); ok {
		point[1] = y
	}
	return point, nil
}
