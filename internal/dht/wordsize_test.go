package dht

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// On a 32-bit machine an int holds 2.1 s of nanoseconds. A story would show an overflow only if it took
// that very branch at that very delay, so this looks at every conversion in the core and all that it imports.
func TestNoDurationIsConvertedToAnInt(t *testing.T) {
	t.Parallel()
	const format = "{{.ImportPath}}\t{{.Export}}\t{{if and .Module .Module.Main}}{{.Dir}}{{range .GoFiles}}\t{{.}}{{end}}{{end}}"
	listing, err := exec.Command("go", "list", "-export", "-deps", "-f", format, ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	fset, exports := token.NewFileSet(), map[string]string{}
	config := types.Config{Importer: importer.ForCompiler(fset, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	for line := range strings.Lines(string(listing)) { // A package comes after all that it imports.
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		exports[fields[0]] = fields[1]
		var files []*ast.File
		for _, name := range fields[3:] {
			file, err := parser.ParseFile(fset, filepath.Join(fields[2], name), nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, file)
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
		if _, err := config.Check(fields[0], fset, files, info); err != nil {
			t.Fatal(err)
		}
		for expr := range info.Types {
			if narrowsDuration(info, expr) {
				t.Errorf("%v: a duration is converted to an int", fset.Position(expr.Pos()))
			}
		}
	}
}

// narrowsDuration reports whether expr is int(d) or uint(d). The quotient of two durations is only a count.
func narrowsDuration(info *types.Info, expr ast.Expr) bool {
	call, ok := expr.(*ast.CallExpr)
	if !ok || !info.Types[call.Fun].IsType() {
		return false
	}
	if binary, ok := ast.Unparen(call.Args[0]).(*ast.BinaryExpr); ok && binary.Op == token.QUO {
		return false
	}
	to := info.TypeOf(call).Underlying()
	return info.TypeOf(call.Args[0]).String() == "time.Duration" && (to == types.Typ[types.Int] || to == types.Typ[types.Uint])
}
