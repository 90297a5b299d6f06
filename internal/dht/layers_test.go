package dht_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/lanternway/lanternway/internal/"

// layers are the parts from the bottom up. A part may import only those of lower layers.
var layers = [][]string{
	{"env", "ledger", "threat", "view"},
	{"disk", "rpc"},
	{"marks", "membership", "storage"},
	{"clocks", "rollcall", "routing"},
	{"delegate", "lookup", "nat"},
	{"light", "query", "quorum", "replication"},
	{"cache", "consign", "presence"},
	{"intro", "paging", "publish", "watching"},
	{"."},
}

// pure is all else that the core may import. A package belongs here only if it needs no
// sockets, files, locks or randomness of its own, so that a simulation replays exactly.
var pure = []string{
	module + "identity", module + "keyspace", module + "network", module + "recent", module + "record", module + "timer", module + "wire",
	"bytes", "cmp", "container/heap", "crypto/sha256", "encoding/base64", "encoding/binary", "encoding/json", "errors", "fmt", "iter", "maps",
	"math", "math/bits", "math/rand/v2", "net/netip", "slices", "sort", "strconv", "strings", "time", "unique",
	module + "snug", "container/list", "github.com/tidwall/btree", "golang.org/x/time/rate",
}

// impure is what those packages have that reads the machine's clock or the global source of randomness.
var impure = map[string]func(name string) bool{
	"time": func(name string) bool {
		return slices.Contains([]string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}, name)
	},
	"rand": func(name string) bool { return name != "Rand" && !strings.HasPrefix(name, "New") },
}

func layerOf(part string) int {
	return slices.IndexFunc(layers, func(parts []string) bool { return slices.Contains(parts, part) })
}

// eachFile parses the core's files, less its tests and their helpers.
func eachFile(t *testing.T, visit func(path string, file *ast.File)) {
	t.Helper()
	root, _ := filepath.Glob("*.go")
	parts, _ := filepath.Glob("*/*.go")
	for _, path := range slices.Concat(root, parts) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		visit(path, file)
	}
}

func TestAPartImportsOnlyLowerPartsAndPurePackages(t *testing.T) {
	eachFile(t, func(path string, file *ast.File) {
		layer := layerOf(filepath.Dir(path))
		if layer < 0 {
			t.Errorf("%s is in no layer", path)
		}
		for _, spec := range file.Imports {
			imported := strings.Trim(spec.Path.Value, `"`)
			part, isPart := strings.CutPrefix(imported, module+"dht/")
			if lower := isPart && layerOf(part) >= 0 && layerOf(part) < layer; !lower && !slices.Contains(pure, imported) {
				t.Errorf("%s may not import %s", path, imported)
			}
		}
	})
}

func TestTheCoreHasNoClockGoroutinesOrRandomnessOfItsOwn(t *testing.T) {
	eachFile(t, func(path string, file *ast.File) {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.ChanType:
				t.Errorf("%s has a goroutine or a channel", path)
			case *ast.SelectorExpr:
				if pkg, ok := node.X.(*ast.Ident); ok && impure[pkg.Name] != nil && impure[pkg.Name](node.Sel.Name) {
					t.Errorf("%s uses %s.%s", path, pkg.Name, node.Sel.Name)
				}
			}
		}
	})
}
