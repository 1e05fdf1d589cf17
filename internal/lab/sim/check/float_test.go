package check

import (
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestAFloatCoversOnlyWhatAnEdgeMayHaveHeardOf(t *testing.T) {
	const charged, pool, withheld = 100, 3, 10
	afloat := view.Standing{Horizon: 1, Afloat: true}
	for name, c := range map[string]struct {
		standings []view.Standing // by steward
		quotas    []unit.Kbps     // The edge has checked in with the first so many.
		want      unit.Kbps
	}{
		"nothing heard":                      {[]view.Standing{afloat}, []unit.Kbps{charged}, 0},
		"a grant heard":                      {[]view.Standing{afloat}, []unit.Kbps{charged + 2}, 2},
		"more than the pool":                 {[]view.Standing{afloat}, []unit.Kbps{charged + 4}, pool},
		"an unreported fence":                {[]view.Standing{{Horizon: 1, Afloat: true, Fenced: true, UnreportedFence: 1}}, []unit.Kbps{charged + 2}, withheld + 2},
		"an unreported account by a fence":   {[]view.Standing{{Horizon: 1, Unreported: true, Fenced: true}}, []unit.Kbps{charged + 2}, 2},
		"a steward that it has yet to reach": {[]view.Standing{afloat, {Horizon: 1}}, []unit.Kbps{charged + 2}, 2},
		"one that may have floated more":     {[]view.Standing{afloat, afloat}, []unit.Kbps{charged + 2}, 2 + pool},
		"a grant here and a return there":    {[]view.Standing{afloat, afloat}, []unit.Kbps{charged + 2, charged - 1}, 1},
	} {
		resource := &view.Link{Capacity: 1000, Pool: pool, Withheld: withheld, Holders: []view.Holder{{Quota: charged}}}
		b, h := books{}, hand{slack: load{1}, horizon: 1}
		for id, s := range c.standings {
			b.ledgers = append(b.ledgers, page{unit.StewardID(id), resource, []view.Standing{s}})
		}
		for id, quota := range c.quotas {
			h.accounts = append(h.accounts, view.Account{Steward: unit.StewardID(id), CheckedIn: true, Links: []view.Share{{Quota: quota}}})
		}
		if got := b.floatHeard(&stake{hands: []hand{h}}, 0, 0); got != c.want {
			t.Errorf("%s: the edge may have %d kbps beyond its charges, want %d", name, got, c.want)
		}
	}
}
