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

func TestEachPlantedBugIsCaughtByName(t *testing.T) {
	altered := sources{} // one build holds them all, each behind its name in the environment
	for _, b := range slices.Concat(escrowBugs, recoveryBugs, trafficBugs) {
		altered.replace(t, b.file, regexp.QuoteMeta(b.old), strings.ReplaceAll(b.with, "BUG", fmt.Sprintf("(planted == %q)", b.name)))
		pkg := path.Dir(b.file)
		altered[pkg+"/planted.go"] = fmt.Sprintf(`package %s; import "os"; var planted = os.Getenv("PLANTED")`, pkg)
	}
	hunt := altered.build(t)
	for _, b := range slices.Concat(escrowBugs, recoveryBugs, trafficBugs) {
		t.Run(b.name, func(t *testing.T) {
			args := []string{"-want", string(b.want), "-seeds", fmt.Sprint(maxSeeds)}
			if *census > 0 {
				args = []string{"-seeds", fmt.Sprint(*census)}
			}
			cmd := exec.CommandContext(t.Context(), hunt, args...)
			cmd.Env = append(os.Environ(), "PLANTED="+b.name)
			out, err := cmd.CombinedOutput()
			if t.Logf("%s", out); err != nil && *census == 0 {
				t.Errorf("it was not caught as %s: %v", b.want, err)
			}
		})
	}
}
