package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

var indexLine = regexp.MustCompile(`(?m)^- \[.*?\]\(([^)]*)\)`)

// A mention beside another entry, as its successor, does not count.
func TestEveryJournalEntryIsInItsIndex(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"../../journal", "../../journal/bugs"} {
		index := filepath.Join(folder, "README.md")
		listed := map[string]bool{"README.md": true, "bugs": true}
		for _, line := range indexLine.FindAllStringSubmatch(prose(t, index), -1) {
			listed[line[1]] = true
		}
		entries, err := os.ReadDir(folder)
		check(t, err)
		for _, entry := range entries {
			if !listed[entry.Name()] {
				t.Errorf("%s lacks the line '- [ITS TITLE](%s)'", index, entry.Name())
			}
		}
	}
}

func TestNoLinkInTheJournalIsDead(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"journal/*.md", "journal/bugs/*.md", "experiments/*.md", "experiments/*/*.md"} {
		pages, err := filepath.Glob("../../" + pattern)
		check(t, err)
		links := 0
		for _, page := range pages {
			links += followLinks(t, page)
		}
		if links == 0 {
			t.Errorf("no link was found in %s", pattern)
		}
	}
}
