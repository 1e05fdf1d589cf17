package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The product must be readable without the lab. Only the command line joins the two.
func TestProductDoesNotImportTheLab(t *testing.T) {
	product := []string{"api", "client", "internal/core", "internal/host", "internal/serve", "internal/config"}
	outside := []string{"internal/lab", "internal/cli", "verify", "benchmarks", "experiments"}

	args := []string{"list", "-f", `{{.ImportPath}} {{join .Imports " "}}`}
	for _, folder := range product {
		args = append(args, "headroom/"+folder+"/...")
	}
	out, err := exec.CommandContext(t.Context(), "go", args...).Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list: %v", err)
	}
	for line := range strings.Lines(string(out)) {
		fields := strings.Fields(line)
		for _, imported := range fields[1:] {
			if slices.ContainsFunc(outside, func(folder string) bool { return strings.HasPrefix(imported+"/", "headroom/"+folder+"/") }) {
				t.Errorf("%s is part of the product, but imports %s", fields[0], imported)
			}
		}
	}
}
