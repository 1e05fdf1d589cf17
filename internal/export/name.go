package export

import (
	"crypto/rand"
	"slices"
	"strings"
	"unicode"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// This file keeps two exports from passing for one. See journal/bugs/a-clone-reported-for-its-export.md.

const (
	mostRuns                  = 32
	runLetters, suffixLetters = 16, 6
)

// pair is for an edge whose halves each keep their own record of the export's runs. Told is about the one that answered last.
type pair struct {
	Standby bool     `json:"standby"` // That was the standby.
	Other   []string `json:"other"`   // This was in Told when the other half last answered.
}

// beginRun names the export and this run. It is given the identity of the lock file.
func (s *State) beginRun(host, lock string) {
	// A copy of the file is another export. But a container's host name may change at each run, so the first one stays while the lock file does.
	if s.stored.Lock == lock {
		host, _, _ = strings.Cut(s.stored.Name, ":")
	}
	name := exportName(host, s.path+s.stored.Suffix)
	if name != s.stored.Name {
		s.stored.Runs, s.stored.Told, s.stored.Pairs = nil, nil, nil
	}
	s.stored.Runs = s.stored.Runs[max(0, len(s.stored.Runs)+1-mostRuns):]
	s.stored.Name, s.stored.Lock, s.stored.Runs = name, lock, append(s.stored.Runs, newRun())
	s.renamed, s.attempts = make(chan struct{}), map[string]uint64{}
}

func newRun() string { return rand.Text()[:runLetters] }

// exportName keeps the end of a path that is too long, and leaves out what an edge would refuse.
func exportName(host, path string) string {
	room := max(0, api.MaxExportNameBytes-len(host+":"))
	name := strings.ToValidUTF8(host+":"+path[max(0, len(path)-room):], "")
	return strings.Join(strings.FieldsFunc(name, unicode.IsControl), "")
}

// nextReport returns what an edge is about to be told, and what ends the name in it.
func (s *State) nextReport(edge string) (_ *v1.ReportExportRequest, renamed <-chan struct{}) {
	cursor := s.sureCursor(edge)
	s.mu.Lock()
	defer s.mu.Unlock()
	last, told := len(s.stored.Runs)-1, s.stored.Told[edge]
	s.attempts[edge]++
	r := &v1.ReportExportRequest{
		Name: s.stored.Name, Cursor: cursor, Run: s.stored.Runs[last], Attempt: s.attempts[edge],
		EarlierRuns: slices.Concat(told, s.stored.Pairs[edge].Other, s.stored.Runs[:last]),
	}
	s.setTold(edge, slices.Concat(told[:min(len(told), 1)], []string{r.Run}))
	return r, s.renamed
}

func (s *State) noteConfirmed(edge, run string, standby bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if standby != s.stored.Pairs[edge].Standby {
		if s.stored.Pairs == nil {
			s.stored.Pairs = map[string]pair{}
		}
		s.stored.Pairs[edge], s.changed = pair{Standby: standby, Other: s.stored.Told[edge]}, true
	}
	s.setTold(edge, []string{run})
}

func (s *State) setTold(edge string, runs []string) {
	if s.stored.Told == nil {
		s.stored.Told = map[string][]string{}
	}
	if runs = slices.Compact(runs); !slices.Equal(runs, s.stored.Told[edge]) {
		s.stored.Told[edge], s.changed = runs, true
	}
}

// leaveName takes a new name in the place of one that an edge has refused, unless that has been done.
func (s *State) leaveName(refused string) (taken string, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stored.Name != refused {
		return s.stored.Name, false
	}
	host, _, _ := strings.Cut(refused, ":")
	s.stored.Suffix = "+" + rand.Text()[:suffixLetters]
	s.stored.Name, s.changed = exportName(host, s.path+s.stored.Suffix), true
	// A clone of this process may go on with the present run. So each edge hears of that only until it has had the new name.
	s.stored.Runs = slices.Concat(s.stored.Runs[:len(s.stored.Runs)-1], []string{newRun()})
	s.unawaited.Store(true)
	close(s.renamed)
	s.renamed = make(chan struct{})
	return s.stored.Name, true
}
