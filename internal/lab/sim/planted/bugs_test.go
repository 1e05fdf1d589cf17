package planted

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"headroom/internal/lab/sim/check"
)

var census = flag.Int("census", 0, "run this many seeds on each altered core, and log how often each violation came")

// maxSeeds is many times what the rarest bug needs. A hunt stops at its first catch.
var maxSeeds = flag.Int("seeds", 5000, "give up a hunt after this many seeds")

// bug is one rule broken, by replacing some text in a file of the core. In the new text, BUG
// stands for a condition that is true when this is the bug that was planted. A rule that the core
// keeps in several places takes an entry for each, under one name.
type bug struct {
	name            string
	want            check.Name
	script          string // the test of package rig that catches it, where chaos would need many seeds
	file, old, with string
}

const (
	byChaos = ""
	byTails = "tails" // Chaos catches it, and the hunt keeps to the seeds that lose tails.
	byPairs = "pairs" // It keeps to those that have standbys.
)

func (b *bug) hunted() bool { return b.script == byChaos || b.script == byTails || b.script == byPairs }

// names lists the violations that count as catching the bug, with bars between. Where unbacked quota is so much
// that it exceeds the link too, the checker gives that graver name. Two leaders may first show as a
// grant that one of their ledgers lacks.
func (b *bug) names() string {
	names := string(b.want)
	switch {
	case b.want == check.UnbackedQuota:
		names += "|" + string(check.OverGranted) + "|" + string(check.Overbooked)
	case b.want == check.LedgersDiffer && b.script != byChaos:
		names += "|" + string(check.UnbackedQuota)
	}
	return names
}

// caughtIn returns the line that names the bug's violation, or nil.
func (b *bug) caughtIn(out []byte) []byte {
	return regexp.MustCompile(` (` + b.names() + `) at \d.*`).Find(out)
}

var bugs = slices.Concat(adviceBugs, aloneBugs, pairBugs, ensureBugs, hintBugs, outageBugs, shortBugs, escrowBugs, recoveryBugs, witnessBugs, refoundingBugs, memberBugs,
	clockBugs, trafficBugs, combinedBugs, firstGuardBugs, copyBugs, trapBugs, tenantBugs, tailBugs, signingBugs)

// withBugs alters the core so that one build holds every bug, each behind its name in the environment.
func withBugs(t *testing.T) sources {
	altered := sources{}
	for _, b := range bugs {
		altered.replace(t, b.file, regexp.QuoteMeta(b.old), strings.ReplaceAll(b.with, "BUG", fmt.Sprintf("(planted == %q)", b.name)))
		pkg := path.Dir(b.file)
		altered[pkg+"/planted.go"] = fmt.Sprintf(`package %s; import "os"; var planted = os.Getenv("PLANTED")`, path.Base(pkg))
	}
	return altered
}

// This is the quick check after a change to the core. It runs no simulation.
func TestQuotesApply(t *testing.T) {
	tiny, scripts := withTinyLimits(t), withBugs(t).build(t, "scripts", "test", "-c", "-vet=off", "../rig")
	tiny.build(t, "hunt", "build", "./testdata/hunt")
	listed, err := exec.CommandContext(t.Context(), scripts, "-test.list", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if name, _, _ := strings.Cut(b.script, "/"); !b.hunted() && !slices.Contains(strings.Fields(string(listed)), name) {
			t.Errorf("package rig has no %s to catch %q", b.script, b.name)
		}
	}
}

func TestEachPlantedBugIsCaughtByName(t *testing.T) {
	altered := withBugs(t)
	hunt, scripts := altered.build(t, "hunt", "build", "./testdata/hunt"), altered.build(t, "scripts", "test", "-c", "-vet=off", "../rig")
	for _, b := range slices.CompactFunc(slices.Clone(bugs), func(a, b bug) bool { return a.name == b.name }) {
		t.Run(b.name, func(t *testing.T) {
			if !b.hunted() && *census == 0 {
				t.Parallel() // A hunt takes every core, but a script takes one.
			}
			var cmd *exec.Cmd
			switch {
			case *census > 0:
				cmd = exec.CommandContext(t.Context(), hunt, "-seeds", fmt.Sprint(*census))
			case !b.hunted():
				cmd = exec.CommandContext(t.Context(), scripts, "-test.run", "^"+b.script+"$", "-test.failfast")
			default:
				cmd = exec.CommandContext(t.Context(), hunt, "-want", b.names(), "-seeds", fmt.Sprint(*maxSeeds), fmt.Sprint("-tails=", b.script == byTails), fmt.Sprint("-pairs=", b.script == byPairs))
			}
			cmd.Env = append(os.Environ(), "PLANTED="+b.name)
			out, _ := cmd.CombinedOutput() // What it prints shows more than how it exits.
			switch caught := b.caughtIn(out); {
			case *census > 0:
				t.Logf("%s", out)
			case caught == nil:
				t.Errorf("it was not caught as %s:\n%s", b.want, out)
			default:
				t.Logf("%s %s", regexp.MustCompile(`in \d+ seeds`).Find(out), caught)
			}
		})
	}
}
