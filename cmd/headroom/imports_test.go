package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const root = "../.."

// labCommands are the files of internal/cli that run the lab: bench, sim, up and their helpers.
// check is among them because it also validates a workload.
var labCommands = []string{
	"bench.go", "benchcluster.go", "benchrun.go", "check.go", "fault.go", "judge.go",
	"scenario.go", "sim.go", "sim_chaos.go", "up.go", "verdict.go", "workload.go",
}

func within(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(name+"/", folder+"/") })
}

// The product must be readable without the lab. Only the lab's own commands join the two.
func TestProductDoesNotImportTheLab(t *testing.T) {
	outside := []string{"internal/lab", "internal/cli", "verify", "benchmarks", "experiments"}
	for _, name := range sourceFiles(t, "api", "client", "internal") {
		if within(name, "internal/lab") || path.Dir(name) == "internal/cli" && slices.Contains(labCommands, path.Base(name)) {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(root, name), nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if folder, ours := strings.CutPrefix(imported, "headroom/"); ours && within(folder, outside...) {
				t.Errorf("%s is part of the product, but imports %s", name, imported)
			}
		}
	}
}

// sourceFiles lists the Go files in the folders, for every system and without the tests.
func sourceFiles(t *testing.T, folders ...string) (names []string) {
	t.Helper()
	for _, folder := range folders {
		err := fs.WalkDir(os.DirFS(root), folder, func(name string, _ fs.DirEntry, err error) error {
			if path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") {
				names = append(names, name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return names
}
