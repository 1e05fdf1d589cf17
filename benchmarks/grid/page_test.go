package main

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The whole grid takes twenty minutes, so the manual's command runs on the cell with the fewest requests.
func TestTheManualsCommandOnOneCell(t *testing.T) {
	page, err := os.ReadFile("../../docs/concepts/false-rejects.md")
	if err != nil {
		t.Fatal(err)
	}
	_, line, _ := strings.Cut(string(page), "\ngo run ./benchmarks/grid ")
	line, _, _ = strings.Cut(line, "\n")
	var args []string
	for _, word := range regexp.MustCompile(`"[^"]*"|\S+`).FindAllString(line, -1) {
		args = append(args, strings.Trim(word, `"`))
	}
	if err := flag.CommandLine.Parse(args); err != nil || flag.NArg() == 0 {
		t.Fatalf("%q names no column: %v", line, err)
	}
	if _, known := callerFlags[*callers]; !known {
		t.Fatalf("no kind of caller is named %q", *callers)
	}
	*dir = t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", filepath.Join(*dir, "headroom"), "headroom/cmd/headroom").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Chdir(*dir)
	smallest := slices.MinFunc(cells(), func(a, b cell) int { return cmp.Compare(a.rate(), b.rate()) })
	if err := smallest.write(); err != nil {
		t.Fatal(err)
	}
	for _, arg := range flag.Args() {
		name, command, _ := strings.Cut(arg, "=")
		col := column{name: name, command: strings.Fields(command)}
		if got, err := col.run(&smallest, *callers); err != nil || got == (figures{}) {
			t.Errorf("%s gave %+v: %v", arg, got, err)
		}
	}
}
