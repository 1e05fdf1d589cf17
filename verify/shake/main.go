// Command shake finds races in tests that seldom fail. It writes copies of Go files in which a goroutine
// may be held up before any statement, as a busy machine would do, and an overlay that builds them:
//
//	go run ./verify/shake /tmp/shaken internal/host/peer/*.go
//	GOFLAGS=-overlay=/tmp/shaken/overlay.json go test -count=1 ./internal/host/peer
//
// Package pause says which statements are held up. journal/flaky-tests.md has what this has found.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"os"
	"path/filepath"
	"slices"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: shake FOLDER FILE...")
	}
	if err := writeOverlay(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func writeOverlay(dir string, files []string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	replace := map[string]string{}
	for i, file := range files {
		original, err := filepath.Abs(file)
		if err != nil {
			return err
		}
		text, err := shake(file)
		if err != nil {
			return err
		}
		replace[original] = filepath.Join(dir, fmt.Sprint(i, ".go.txt"))
		if err := os.WriteFile(replace[original], text, 0o600); err != nil {
			return err
		}
	}
	listing, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "overlay.json"), listing, 0o600)
}

// shake returns a file with a pause before each statement. Every line keeps its number.
func shake(file string) ([]byte, error) {
	text, err := os.ReadFile(file)
	if err != nil || bytes.Contains(text, []byte("go:linkname")) { // Such a file may run where Go allows no calls.
		return text, err
	}
	positions := token.NewFileSet()
	tree, err := parser.ParseFile(positions, file, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	starts := statementStarts(tree)
	sites := ""
	for i, start := range slices.Backward(starts) {
		at := positions.Position(start)
		name := fmt.Sprintf("site%x_%d", filepath.Base(file), i)
		sites += fmt.Sprintf("var %s = shaken.NewSite(%q)\n", name, at)
		text = slices.Insert(text, at.Offset, []byte(name+".Pause(); ")...)
	}
	if len(starts) > 0 {
		text = slices.Insert(text, positions.Position(tree.Name.End()).Offset, []byte(`; import shaken "headroom/verify/shake/pause"`)...)
	}
	return append(text, sites...), nil
}

func statementStarts(tree *ast.File) (starts []token.Pos) {
	for node := range ast.Preorder(tree) {
		var list []ast.Stmt
		switch n := node.(type) {
		case *ast.BlockStmt:
			list = n.List
		case *ast.CaseClause:
			list = n.Body
		case *ast.CommClause:
			list = n.Body
		}
		for _, s := range list {
			switch s.(type) {
			case *ast.CaseClause, *ast.CommClause:
			default:
				starts = append(starts, s.Pos())
			}
		}
	}
	slices.Sort(starts)
	return starts
}
