package main

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
)

// Every command and every node pays for what a package does at its start, whether or not it uses that package.
func TestNoPackageDoesMuchAtTheStart(t *testing.T) {
	const mostBytes = 1 << 20
	self := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^$")
	self.Env = append(os.Environ(), "GODEBUG=inittrace=1")
	out, err := self.CombinedOutput()
	packages := regexp.MustCompile(`(?m)^init (\S+) .* (\d+) bytes`).FindAllStringSubmatch(string(out), -1)
	if err != nil || len(packages) == 0 {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, p := range packages {
		if bytes, _ := strconv.Atoi(p[2]); bytes > mostBytes {
			t.Errorf("%s allocates %d bytes", p[1], bytes)
		}
	}
}
