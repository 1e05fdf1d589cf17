package plan

import (
	"slices"
	"testing"
)

func TestALimitKeepsItsIDWhileItBindsTheSameReservations(t *testing.T) {
	call, tv := Class{"call", Whole}, Class{"tv", 30 * Percent}
	for name, c := range map[string]struct {
		classes []Class
		kept    []string
	}{
		"a class is added first":       {[]Class{{"emergency", Whole}, call, tv}, []string{"tv"}},
		"a wider limit is added":       {[]Class{call, {"game", 50 * Percent}, tv}, []string{"tv"}},
		"a narrower limit is added":    {[]Class{call, tv, {"bulk", 10 * Percent}}, []string{"tv"}},
		"a new class shares the limit": {[]Class{call, {"game", tv.UpTo}, tv}, []string{"game"}},
		"the limited class is renamed": {[]Class{call, {"video", tv.UpTo}}, []string{"video"}},
		"a free class is renamed":      {[]Class{{"voice", Whole}, tv}, nil},
		"a free class is removed":      {[]Class{tv}, nil},
		"the classes change places":    {[]Class{{"tv", Whole}, {"call", tv.UpTo}}, nil},
	} {
		old, next := sample(), sample()
		old.Classes, next.Classes = []Class{call, tv}, c.classes
		old.DeriveLimits(&Plan{})
		next.DeriveLimits(old)
		var kept []string
		for _, l := range next.Limits {
			if old.Limit(l.ID) != nil {
				kept = append(kept, next.Classes[l.Class].Name)
			}
		}
		if !slices.Equal(kept, c.kept) || !next.limitsClosed() {
			t.Errorf("%s: %v keep their ids in %+v", name, kept, next.Limits)
		}
	}
}
