package planted

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
)

var tenantBugs = []bug{
	{"tenants share their ids", check.Altered, byChaos,
		"edge/admit/request.go", "return book.KeyIn(r.Tenant, r.ID)", "if BUG { return book.KeyOf(r.ID) }; return book.KeyIn(r.Tenant, r.ID)"},
	{"tenants share their ids", check.Altered, byChaos,
		"book/text.go", "string(TenantOf(text, e)) == string(t)", "(BUG || string(TenantOf(text, e)) == string(t))"},
	{"tenants share their streams", check.UnbackedQuota, byChaos,
		"book/text.go", "return guardedKey(TenantOf(text, e), group)", "if BUG { return guardedKey(nil, group) }; return guardedKey(TenantOf(text, e), group)"},
	{"a search by owner shows every tenant", check.Trespass, byChaos,
		"book/search.go", "(f.AllTenants ||", "(BUG || f.AllTenants ||"},
	{"only a Reserve is held to the limits", check.OverHeld, byChaos,
		"edge/admit/tenants.go", "if whose == 0 {", "if whose == 0 || BUG && was.Route != nil {"},
	{"a tenant may book a part of a path", check.Trespass, byChaos,
		"edge/admit/tenants.go", "case slices.ContainsFunc(paths, tenant.MayBook):", "case slices.ContainsFunc(paths, tenant.MayBook), BUG && len(paths) == 0:"},
	{"a tenant may book any path", check.Trespass, byChaos,
		"edge/admit/tenants.go", "if r.Path == \"\" {", "if BUG && r.Path != \"\" { return nil }; if r.Path == \"\" {"},
	{"a start forgets what tenants hold", check.Miscounted, byChaos,
		"edge/charge/charge.go", "{ b.enlist(k, text, &entry) }", "{ if BUG && entry.GroupLen == 0 { rt.Enlist(text, &entry) } else { b.enlist(k, text, &entry) } }"},
	{"a batch that fails keeps its earlier parts", check.HalfBatch, byChaos,
		"edge/admit/atomic.go", "trial.TakeBack()", `trial.TakeBack()
		if BUG && failure != nil && d.weighWhole(trial) == policy.Fits { trial.Commit(); return &call.Answer{Outcome: call.Unavailable} }`},
}

// Chaos sees what nodes send each other before an upgrade is finished. This also sees all that they encode for their disks and
// boot marks: no seed finishes its upgrade, and the encoders panic at whatever the older release could not read.
func TestNothingNewIsEncodedUntilTheUpgradeIsFinished(t *testing.T) {
	t.Run("from the lowest version", func(t *testing.T) { encodesOnly(t, plan.BaseFeatures, "flagHeld", "NoteOverflow") })
	t.Run("from the last release", func(t *testing.T) { encodesOnly(t, plan.GrowthFeatures, "flagSequence", "NoteErased") })
}

func encodesOnly(t *testing.T, older plan.Features, lastFlag, lastNote string) {
	t.Parallel()
	altered := sources{}
	for _, guard := range []struct{ file, after, add string }{
		{"../lab/sim/chaos/chaos.go", "t.features = t.drawFeatures()", " | mixedReleases"},
		{"../lab/sim/chaos/upgrades.go", "func olderRelease(seed uint64) plan.Features {", fmt.Sprintf("return %d;", older)},
		{"../lab/sim/chaos/upgrades.go", "case t.Plan().Features == newerRelease", ", len(behind) == 0"},
		{"codec/codec.go", "func Append(b []byte, v any) []byte {", fmt.Sprintf(`if Since(v) > %d { panic(fmt.Sprintf("too new: %%#v", v)) };`, older)},
		{"book/record.go", "flags := e.flags()", `; if flags >= 2*` + lastFlag + ` { panic("too new a flag") }`},
		{"edge/record/record.go", "func (c *Encoder) note(tag byte, body []byte) {", `if tag > ` + lastNote + ` { panic("too new a note") };`},
	} {
		altered.replace(t, guard.file, regexp.QuoteMeta(guard.after), guard.after+guard.add)
	}
	out, err := exec.CommandContext(t.Context(), altered.build(t, "hunt", "build", "./testdata/hunt"), "-seeds", fmt.Sprint(max(*census, 100))).CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Error(err)
	}
}
