package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"strings"
	"unicode/utf8"
)

// The habits, as the advice for code that breaks them.
const (
	manyTerms  = "a condition has four or more terms: name it, or a part of it, with a variable or a helper"
	mixed      = "&& and || are mixed: add brackets"
	sideEffect = "the header of an if has a side effect: make that a statement of its own"
	longLine   = "the line has over 120 characters"
)

const (
	maxTerms = 3
	maxLine  = 120
	// A line with a string of this length is exempt, since a message that is split cannot be searched for.
	longString = 60
)

// A fault is a piece of text that breaks a habit, whatever its place and its layout.
type fault struct{ advice, text string }

// A lapse is a fault at some place.
type lapse struct {
	fault
	where token.Position
}

type checker struct {
	file   *token.File
	source []byte
	lapses []lapse
	// exempt has the lines that a long string takes up.
	exempt map[int]bool
}

// check returns the lapses in one file.
func check(path string, source []byte) ([]lapse, error) {
	files := token.NewFileSet()
	tree, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	c := &checker{file: files.File(tree.Pos()), source: source, exempt: map[int]bool{}}
	for node := range ast.Preorder(tree) {
		c.visit(node)
	}
	c.lines()
	return c.lapses, nil
}

func (c *checker) visit(node ast.Node) {
	switch n := node.(type) {
	case *ast.IfStmt:
		c.condition(n.Cond)
		if hasSideEffect(n.Init) {
			c.report(sideEffect, n.Init.Pos(), n.Cond.End())
		}
	case *ast.ForStmt:
		c.condition(n.Cond)
	case *ast.CaseClause:
		for _, e := range n.List {
			c.condition(e)
		}
	case *ast.BinaryExpr:
		if n.Op == token.LOR && (isAnd(n.X) || isAnd(n.Y)) {
			c.report(mixed, n.Pos(), n.End())
		}
	case *ast.BasicLit:
		if len(n.Value) >= longString {
			for line := c.file.Line(n.Pos()); line <= c.file.Line(n.End()); line++ {
				c.exempt[line] = true
			}
		}
	}
}

func (c *checker) condition(e ast.Expr) {
	if terms(e) > maxTerms {
		c.report(manyTerms, e.Pos(), e.End())
	}
}

func (c *checker) lines() {
	for i, line := range strings.Split(string(c.source), "\n") {
		if utf8.RuneCountInString(line) > maxLine && !c.exempt[i+1] {
			start := c.file.LineStart(i + 1)
			c.report(longLine, start, start+token.Pos(len(line)))
		}
	}
}

func (c *checker) report(advice string, from, to token.Pos) {
	words := strings.Fields(string(c.source[c.file.Offset(from):c.file.Offset(to)]))
	c.lapses = append(c.lapses, lapse{fault{advice, strings.Join(words, " ")}, c.file.Position(from)})
}

// terms counts what && and || join, through brackets and negations.
func terms(e ast.Expr) int {
	switch e := ast.Unparen(e).(type) {
	case *ast.UnaryExpr:
		return terms(e.X)
	case *ast.BinaryExpr:
		if e.Op == token.LAND || e.Op == token.LOR {
			return terms(e.X) + terms(e.Y)
		}
	}
	return 1
}

func isAnd(e ast.Expr) bool {
	binary, ok := e.(*ast.BinaryExpr)
	return ok && binary.Op == token.LAND
}

// hasSideEffect allows a header to declare variables, and to set err and nothing else.
func hasSideEffect(header ast.Stmt) bool {
	assignment, ok := header.(*ast.AssignStmt)
	if !ok {
		return header != nil
	}
	if assignment.Tok == token.DEFINE {
		return false
	}
	for _, target := range assignment.Lhs {
		name, ok := target.(*ast.Ident)
		if !ok || (name.Name != "err" && name.Name != "_") {
			return true
		}
	}
	return false
}
