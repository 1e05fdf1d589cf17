package known

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const page = "docs/known-issues.md"

var (
	issueTest = regexp.MustCompile(`(?m)^func TestKnownIssue([A-Z]\w*)\(`)
	verdict   = regexp.MustCompile(`^(None|Undone|Not built|Not tried)\b`)
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(os.DirFS(root), name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// column returns the cells under a heading, in all of the page's tables.
func column(t *testing.T, heading string) (cells []string) {
	t.Helper()
	for block := range strings.SplitSeq(read(t, page), "\n\n") {
		var rows [][]string
		for line := range strings.Lines(block) {
			rows = append(rows, strings.Split(strings.Trim(line, "| \n"), " | "))
		}
		if !strings.HasPrefix(block, "|") || !slices.Contains(rows[0], heading) {
			continue
		}
		for _, row := range rows[2:] {
			if len(row) != len(rows[0]) {
				t.Fatalf("the row %q does not have the columns %q", row, rows[0])
			}
			cells = append(cells, row[slices.Index(rows[0], heading)])
		}
	}
	if len(cells) == 0 {
		t.Fatalf("%s has no column %q", page, heading)
	}
	return cells
}

// shownIssues returns the names of the Go tests that show a known issue, as the page writes them.
func shownIssues(t *testing.T) (names []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"):
			for _, match := range issueTest.FindAllStringSubmatch(read(t, name), -1) {
				names = append(names, match[1])
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func listedTests(t *testing.T) (names []string) {
	t.Helper()
	for _, cell := range column(t, "Test") {
		names = append(names, strings.Split(strings.ReplaceAll(cell, "`", ""), ", ")...)
	}
	return names
}

func isGoTest(name string) bool { return !strings.Contains(name, "-") }

func TestThePageListsExactlyTheIssuesThatTestsShow(t *testing.T) {
	listed, shown := listedTests(t), shownIssues(t)
	for _, name := range slices.Concat(shown, certain) {
		if !slices.Contains(listed, name) {
			t.Errorf("%s has no row for %s", page, name)
		}
	}
	for _, name := range listed {
		if isGoTest(name) && !slices.Contains(shown, name) {
			t.Errorf("%s names %s, but there is no such test", page, name)
		}
	}
}

func TestEachIssueSaysWhetherItHasAFix(t *testing.T) {
	for _, cell := range column(t, "Fix") {
		if !verdict.MatchString(cell) {
			t.Errorf("%s gives the fix %q, which it does not define", page, cell)
		}
	}
}
