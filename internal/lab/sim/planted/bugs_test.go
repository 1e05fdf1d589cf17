package planted

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"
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

var bugs = []bug{
	{"answer before sync", check.Lost,
		"edge/commit.go", "case l.saved >= l.needed:", "case BUG || l.saved >= l.needed:"},
	{"grant before commit", check.UnbackedQuota,
		"steward/leader.go", "if s.gate <= l.done {", "if BUG || s.gate <= l.done {"},
	{"return before sync", check.UnbackedQuota,
		"edge/commit.go", "lastFree() unit.Position {", "lastFree() unit.Position {\nif BUG { return 0 }"},
	{"reclaim before the horizon", check.EarlyReclaim,
		"ledger/ledger.go", "stopwatch time.Duration) time.Duration {", "stopwatch time.Duration) time.Duration {\nif BUG { return d.Horizon.Sub(now) - Allowance }"},
	{"entries are dated without the pauses", check.FastStopwatch,
		"replica/host.go", "nodeTime() unit.Mono {", "nodeTime() unit.Mono {\nif BUG { return h.now };"},
	{"no horizon check", check.EarlyReclaim,
		"edge/share.go", "case entry.Expires > s.account.horizon:", "case !BUG && entry.Expires > s.account.horizon:"},
	{"no fence", check.EarlyReclaim,
		"ledger/apply.go", "fence(a *Account) {", "fence(a *Account) {\nif BUG { l.endEpoch(a); return }"},
	{"no fence on refounding", check.EarlyReclaim,
		"ledger/adopt.go", "if len(link.Awaited) > 0 {", "if !BUG && len(link.Awaited) > 0 {"},
	{"no epoch or run check at the edge", check.OverGranted,
		"edge/account.go", "m.Run != e.state.Lineage.Head().Run || m.Epoch < a.epoch", "!BUG && (m.Run != e.state.Lineage.Head().Run || m.Epoch < a.epoch)"},
	{"no epoch or run check in the ledger", check.EarlyReclaim,
		"ledger/apply.go", "a.Epoch != c.Epoch || a.Mark.Run != c.Run", "!BUG && (a.Epoch != c.Epoch || a.Mark.Run != c.Run)"},
	{"totals outlive their epoch", check.UnbackedQuota,
		"edge/account.go", "enter(epoch unit.Epoch) {", "enter(epoch unit.Epoch) {\nif BUG && epoch > 1 { a.epoch, a.checkedIn = epoch, false; return }"},
	{"no survey before voting", check.LedgersDiffer,
		"replica/slot.go", "g.beginSurvey(0)", "if g.beginSurvey(0); BUG { g.endSurvey(&caveat{}) }"},
	{"witnesses ignored", check.UnbackedQuota,
		"lineage/lineage.go", "Judge(m unit.Mark) Verdict {", "Judge(m unit.Mark) Verdict {\nif BUG && m.Life == l.Head().Life { return Current }"},
	{"not found after a lost disk", check.Lost,
		"edge/read.go", "return maybeLost", "if !BUG { return maybeLost }"},
	{"no tombstone", check.Revived,
		"edge/request.go", "case state == book.Dead, e.lapsed(k):", "case !BUG && state == book.Dead, e.lapsed(k):"},
	{"the wall clock is believed", check.Shortened,
		"clock/clock.go", "func (c *Clock) tick() {", "func (c *Clock) tick() {\nif BUG { c.origin, c.trusted = c.wall, true };"},
	{"a slow wall clock hides a freeze", check.Shortened,
		"clock/clock.go", "c.lowest = min(c.lowest, c.wall)", "if c.lowest = min(c.lowest, c.wall); BUG { c.lowest = c.wall }"},
	{"a ttl is cut to fit", check.Shortened,
		"edge/request.go", "Expires: e.clock.Now().Add(r.TTL), Terms: terms}", "Expires: e.clock.Now().Add(r.TTL), Terms: terms}\nif BUG { entry.Expires = min(entry.Expires, e.clock.Now().Add(e.plan.Lease)) }"},
	{"expiry frees nothing", check.Leaked,
		"edge/expiry.go", "e.free(entry)", "if !BUG || entry.Restored { e.free(entry) }"},
}

func TestEachPlantedBugIsCaughtByName(t *testing.T) {
	altered := sources{} // one build holds them all, each behind its name in the environment
	for _, b := range bugs {
		altered.replace(t, b.file, regexp.QuoteMeta(b.old), strings.ReplaceAll(b.with, "BUG", fmt.Sprintf("(planted == %q)", b.name)))
		pkg := path.Dir(b.file)
		altered[pkg+"/planted.go"] = fmt.Sprintf(`package %s; import "os"; var planted = os.Getenv("PLANTED")`, pkg)
	}
	hunt := altered.build(t)
	for _, b := range bugs {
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
