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
const maxSeeds = 5000

// bug is one rule broken, by replacing some text in a file of the core. In the new text, BUG
// stands for a condition that is true when this is the bug that was planted.
type bug struct {
	name            string
	want            check.Name
	file, old, with string
}

// caughtIn returns the line that names the bug's violation, or nil. Where unbacked quota is so much
// that it exceeds the link too, the checker gives that graver name.
func (b *bug) caughtIn(out []byte) []byte {
	names := string(b.want)
	if b.want == check.UnbackedQuota {
		names += "|" + string(check.OverGranted) + "|" + string(check.Overbooked)
	}
	return regexp.MustCompile(` (` + names + `) at \d.*`).Find(out)
}

func TestEachPlantedBugIsCaughtByName(t *testing.T) {
	bugs := slices.Concat(escrowBugs, recoveryBugs, trafficBugs)
	altered := sources{} // one build holds them all, each behind its name in the environment
	for _, b := range bugs {
		altered.replace(t, b.file, regexp.QuoteMeta(b.old), strings.ReplaceAll(b.with, "BUG", fmt.Sprintf("(planted == %q)", b.name)))
		pkg := path.Dir(b.file)
		altered[pkg+"/planted.go"] = fmt.Sprintf(`package %s; import "os"; var planted = os.Getenv("PLANTED")`, pkg)
	}
	hunt, scripts := altered.build(t, "hunt", "build", "./testdata/hunt"), altered.build(t, "scripts", "test", "-c", "-vet=off", "../rig")
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			var cmd *exec.Cmd
			switch script, scripted := scriptFor[b.name]; {
			case *census > 0:
				cmd = exec.CommandContext(t.Context(), hunt, "-seeds", fmt.Sprint(*census))
			case scripted:
				cmd = exec.CommandContext(t.Context(), scripts, "-test.run", "^"+script+"$")
			default:
				cmd = exec.CommandContext(t.Context(), hunt, "-want", string(b.want), "-seeds", fmt.Sprint(maxSeeds))
			}
			cmd.Env = append(os.Environ(), "PLANTED="+b.name)
			out, _ := cmd.CombinedOutput() // What it prints shows more than how it exits.
			switch caught := b.caughtIn(out); {
			case *census > 0:
				t.Logf("%s", out)
			case caught == nil:
				t.Errorf("it was not caught as %s:\n%s", b.want, out)
			default:
				t.Logf("%s", caught)
			}
		})
	}
}
