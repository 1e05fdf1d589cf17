package verdict

import (
	"slices"
	"testing"

	"headroom/verify/audit/history"
)

// wish adds an Ensure of a box on edge b, with a ttl of 2 s. If it is admitted, that is as it asked. The result is valid until the next.
func (s *script) wish(when float64, sequence uint64, kbps history.Kbps, outcome history.Outcome) *history.Wish {
	w := history.Wish{Sequence: sequence, Op: history.Op{
		Call: history.Ensure, Edge: "b", ID: history.Box + "1", Asked: wide(kbps), TTL: at(2), Sent: at(when), Done: at(when + 0.001), Outcome: outcome,
	}}
	if outcome == history.Live {
		w.Got = standing(kbps, when+2)
	}
	s.Wishes = append(s.Wishes, w)
	return &s.Wishes[len(s.Wishes)-1]
}

func standing(kbps history.Kbps, expires float64) history.Reservation {
	return history.Reservation{ID: history.Box + "1", Terms: wide(kbps), Expires: at(expires)}
}

func (s *script) switchOff(when float64, sequence uint64) {
	s.wish(when, sequence, 0, history.Released).Call = history.Release
}

func (s *script) outdated(when float64, sequence, by uint64, shown history.Reservation) {
	w := s.wish(when, sequence, 10, history.Outdated)
	w.Known, w.Got = by, shown
}

// listTwice shows the box at the revision 0 and then at another.
func (s *script) listTwice(until float64, revision uint64) {
	again := standing(20, 5.2)
	again.Revision = revision
	s.Listings = append(s.Listings, history.Listing{Edge: "b", Sent: at(3), Done: at(until), Items: []history.Reservation{standing(20, 4), again}})
}

// Each case follows an admit of 20 kbps at 2 s, with the sequence 5.
func TestNamesEachViolationOfEnsure(t *testing.T) {
	for name, c := range map[string]struct {
		want  Name
		write func(*script)
	}{
		"a change, a release and a return": {right, func(s *script) { s.wish(3, 6, 10, history.Live); s.switchOff(4, 6); s.wish(5, 7, 30, history.Live) }},
		"a late copy is outdated":          {right, func(s *script) { s.outdated(3, 4, 5, standing(20, 4)) }},
		"a late copy wins":                 {StaleAnswer, func(s *script) { s.wish(3, 4, 20, history.Live) }},
		"a late copy wins after an expiry": {StaleAnswer, func(s *script) { s.wish(9, 4, 20, history.Live) }},
		"a rejection records nothing":      {StaleAnswer, func(s *script) { s.wish(9, 7, 200, history.Rejected); s.wish(10, 6, 20, history.Live) }},
		"a released sequence comes back":   {Revived, func(s *script) { s.switchOff(3, 5); s.wish(3.5, 5, 20, history.Live) }},
		"a late release ends it":           {EndedEarly, func(s *script) { s.switchOff(3, 4); s.outdated(3.5, 4, 5, history.Reservation{}) }},
		"two writers share a sequence":     {WrongTerms, func(s *script) { s.wish(3, 5, 30, history.Live) }},
		"a repeat is refused":              {WrongAnswer, func(s *script) { s.wish(3, 5, 20, history.Exists) }},
		"a return is refused":              {WrongAnswer, func(s *script) { s.wish(9, 6, 20, history.Ended) }},
		"nobody has outdated it":           {WrongAnswer, func(s *script) { s.outdated(3, 6, 7, standing(20, 4)) }},
		"a rejection lowers it":            {WrongTerms, func(s *script) { s.wish(3, 6, 200, history.Rejected).Got = standing(10, 5) }},
		"a renewal is too short":           {Shortened, func(s *script) { s.wish(3, 5, 20, history.Live).Got.Expires = at(4) }},
		"a listing shows it twice":         {WrongAnswer, func(s *script) { s.listTwice(3.5, 1) }},
		"a slow one shows it renewed":      {WrongAnswer, func(s *script) { s.listTwice(4.5, 0); s.wish(3.2, 5, 20, history.Live) }},
		"it begins again during a listing": {right, func(s *script) { s.listTwice(3.5, 1); s.switchOff(3.1, 5); s.wish(3.2, 6, 20, history.Live) }},
		"a box overbooks":                  {Overbooked, func(s *script) { s.wish(3, 6, 50, history.Live) }},
		"it has no answer":                 {Stalled, func(s *script) { s.wish(3, 5, 20, history.Uncertain) }},
		"it is rejected beside room":       {FalseRejects, func(s *script) { s.wish(9, 6, 5, history.Rejected) }},
		"it is slow": {SlowAnswers, func(s *script) {
			s.wish(3, 5, 20, history.Live).Done = at(3.006)
			s.wish(3.5, 5, 20, history.Live).Done = at(3.506)
		}},
		"a repeat lowers it": {WrongTerms, func(s *script) {
			s.Wishes[0].Fallback = 10
			w := s.wish(3, 5, 20, history.Live)
			w.Fallback, w.Got.Kbps = 10, 10
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.admit(1, "a1", 60, 6)
			s.wish(2, 5, 20, history.Live)
			c.write(s)
			var found []Name
			for name := range Judge(&s.Record).Violations {
				found = append(found, name)
			}
			if found = slices.DeleteFunc(found, func(n Name) bool { return n == Empty }); !slices.Equal(found, slices.DeleteFunc([]Name{c.want}, func(n Name) bool { return n == right })) {
				t.Errorf("want %q, got %v", c.want, found)
			}
		})
	}
}
