package known

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	bugsPage   = "docs/known-issues.md"
	limitsPage = "docs/concepts/limits.md"
	eitherPage = bugsPage + " or " + limitsPage
)

var (
	issueTest = regexp.MustCompile(`(?m)^func TestKnownIssue([A-Z]\w*)\(`)
	verdict   = regexp.MustCompile(`^(Undone|Not built|Not tried)\b`)
	quoted    = regexp.MustCompile("`([^`]+)`")
	testsLine = regexp.MustCompile(`(?m)^Tests: .*`)
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(os.DirFS(root), name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func cellsOf(row string) (cells []string) {
	for cell := range strings.SplitSeq(strings.Trim(row, "|\n"), "|") {
		cells = append(cells, strings.TrimSpace(cell))
	}
	return cells
}

// limits returns the section of each limit, which begins with its heading.
func limits(t *testing.T) []string {
	t.Helper()
	sections := strings.Split(read(t, limitsPage), "\n## ")[1:]
	if len(sections) == 0 {
		t.Fatalf("%s has no sections", limitsPage)
	}
	return sections
}

// column returns the cells under a heading, in all of the tables of bugs.
func column(t *testing.T, heading string) (cells []string) {
	t.Helper()
	for block := range strings.SplitSeq(read(t, bugsPage), "\n\n") {
		var rows [][]string
		for line := range strings.Lines(block) {
			rows = append(rows, cellsOf(line))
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
		t.Fatalf("%s has no column %q", bugsPage, heading)
	}
	return cells
}

// shownIssues returns the names of the Go tests that show a known issue, as the pages write them.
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

func namesIn(lists []string) (names []string) {
	for _, match := range quoted.FindAllStringSubmatch(strings.Join(lists, "\n"), -1) {
		names = append(names, match[1])
	}
	return names
}

func testsOfBugs(t *testing.T) []string {
	t.Helper()
	return namesIn(column(t, "Test"))
}

func testsOfLimits(t *testing.T) []string {
	t.Helper()
	return namesIn(testsLine.FindAllString(read(t, limitsPage), -1))
}

func listedTests(t *testing.T) []string {
	t.Helper()
	return slices.Concat(testsOfBugs(t), testsOfLimits(t))
}

func isGoTest(name string) bool { return !strings.Contains(name, "-") }

func TestThePagesListExactlyTheIssuesThatTestsShow(t *testing.T) {
	listed, shown := listedTests(t), shownIssues(t)
	for _, name := range slices.Concat(shown, certain) {
		if !slices.Contains(listed, name) {
			t.Errorf("%s must name %s", eitherPage, name)
		}
	}
	for _, name := range listed {
		if isGoTest(name) && !slices.Contains(shown, name) {
			t.Errorf("%s names %s, but there is no such test", eitherPage, name)
		}
	}
}

func TestNoTestIsOnBothPages(t *testing.T) {
	ofLimits := testsOfLimits(t)
	for _, name := range testsOfBugs(t) {
		if slices.Contains(ofLimits, name) {
			t.Errorf("%s is called both a bug and a limit", name)
		}
	}
}

func TestThePageOfLimitsGivesEachAdviceAndTests(t *testing.T) {
	for _, section := range limits(t) {
		if !strings.Contains(section, "\n**What to do.** ") || len(namesIn(testsLine.FindAllString(section, -1))) == 0 {
			heading, _, _ := strings.Cut(section, "\n")
			t.Errorf("%q in %s must say what to do, and name its tests", heading, limitsPage)
		}
	}
}

func TestThePageOfBugsSaysOfEachWhetherItHasAFix(t *testing.T) {
	for _, cell := range column(t, "Fix") {
		if !verdict.MatchString(cell) {
			t.Errorf("%s gives the fix %q, which it does not define. What has no fix belongs in %s", bugsPage, cell, limitsPage)
		}
	}
}
