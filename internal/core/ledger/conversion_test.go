package ledger

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// unconvertedBooks have two links, and a fence on the first.
func unconvertedBooks() *Ledger {
	l := New()
	debt := &Fence{Name: 1, Charge: Charge{Deadline: Deadline{Horizon: unit.Time(time.Hour)}, Totals: []Total{{Granted: 50}}}}
	l.Apply(Op{Adopt: &Adopt{
		Plan: plan.Rank{Version: 1}, Features: plan.BaseFeatures - 1, Links: []Setting{{Capacity: 100}, {Link: 1, Capacity: 100}}, Debts: []*Fence{debt},
	}})
	return l
}

func TestBooksAreConvertedOnceByAdoptingTheirPlanAgain(t *testing.T) {
	l := unconvertedBooks()
	name := func(id unit.LinkID, to string, more bool) {
		setting := Setting{Link: id, Capacity: 100, Naming: Naming{Name: to}}
		l.Apply(Op{Adopt: &Adopt{Plan: l.Plan, Features: plan.BaseFeatures, Links: []Setting{setting}, More: more}})
	}
	name(0, "core", true)
	name(1, "spare", false)
	name(1, "again", false)
	if core, spare := l.Link(0), l.Link(1); l.Features != plan.BaseFeatures || core.Naming.Name != "core" || core.Fenced != 50 || spare.Naming.Name != "spare" {
		t.Errorf("the books are at version %d, with %+v and %+v", l.Features, core, spare)
	}
	if claims := l.Legacy().Debts.Claims; len(claims) != 1 {
		t.Errorf("they pass on the claims %+v", claims)
	}
}

// Such books know a link only by its number, and a plan that has forgotten the link no longer knows which name that had.
func TestKnownIssueBooksFromBeforeFeatureVersion7FenceNoLinkByName(t *testing.T) {
	if debts := unconvertedBooks().Legacy().Debts; len(debts.Fences) != 1 || len(debts.Claims) > 0 {
		t.Errorf("they pass on %+v", debts)
	}
}
