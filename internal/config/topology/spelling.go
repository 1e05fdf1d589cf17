package topology

import (
	"regexp"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Nothing declares a region or a duct: one exists as soon as it is named. So a second spelling would split what
// fails together into two things that seem to fail apart.

var (
	accent      = regexp.MustCompile(`(\p{Latin})\p{Mn}+`)
	leadingZero = regexp.MustCompile(`0*([0-9]+)`)
	separator   = regexp.MustCompile(`[\p{Z}\p{P}]`)
)

// gist is what is left of a name without its letter case, accents, punctuation and leading zeros.
func gist(name string) string {
	name = accent.ReplaceAllString(norm.NFKD.String(cases.Fold().String(name)), "$1")
	name = leadingZero.ReplaceAllString(name, "$1\x00") // A number keeps its end, so that 1-11 is not 11-1.
	return separator.ReplaceAllString(name, "")
}

// spellings finds names that differ only in how they were typed.
type spellings struct {
	seen  map[string]bool
	first map[string]string // by gist
}

func newSpellings() spellings { return spellings{map[string]bool{}, map[string]string{}} }

// add returns an earlier spelling of a name, if this one is new and there is one.
func (s spellings) add(name string) (earlier string) {
	if s.seen[name] {
		return ""
	}
	s.seen[name] = true
	key := gist(name)
	if earlier = s.first[key]; earlier == "" {
		s.first[key] = name
	}
	return earlier
}
