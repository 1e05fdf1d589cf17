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
	root       = "../.."
	bugsPage   = "docs/known-issues.md"
	limitsPage = "docs/concepts/limits.md"
	eitherPage = bugsPage + " or " + limitsPage
	advice     = "\n**What to do.** "
)

var (
	issueTest = regexp.MustCompile(`(?m)^func TestKnownIssue([A-Z]\w*)\(`)
	verdict   = regexp.MustCompile(`(?m)^\*\*Fix\.\*\* (Undone|Not built|Not tried)\b`)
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

// sections returns the parts of a page that begin with a heading of one level, each up to the next.
func sections(t *testing.T, page, level string) []string {
	t.Helper()
	all := strings.Split(read(t, page), "\n"+level+" ")[1:]
	if len(all) == 0 {
		t.Fatalf("%s has no sections", page)
	}
	return all
}

func headingOf(section string) string {
	heading, _, _ := strings.Cut(section, "\n")
	return heading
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
	return namesIn(testsLine.FindAllString(read(t, bugsPage), -1))
}

func testsOfLimits(t *testing.T) []string {
	t.Helper()
	return namesIn(testsLine.FindAllString(read(t, limitsPage), -1))
}

func listedTests(t *testing.T) []string {
	t.Helper()
	return slices.Concat(testsOfBugs(t), testsOfLimits(t))
}

func TestThePagesListExactlyTheIssuesThatTestsShow(t *testing.T) {
	listed, shown := listedTests(t), shownIssues(t)
	for _, name := range shown {
		if !slices.Contains(listed, name) {
			t.Errorf("%s must name %s", eitherPage, name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(shown, name) {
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
	for _, section := range sections(t, limitsPage, "##") {
		if !strings.Contains(section, advice) || len(namesIn(testsLine.FindAllString(section, -1))) == 0 {
			t.Errorf("%q in %s must say what to do, and name its tests", headingOf(section), limitsPage)
		}
	}
}

func TestThePageOfBugsGivesEachAdviceAndSaysWhetherItHasAFix(t *testing.T) {
	for _, bug := range sections(t, bugsPage, "###") {
		if strings.Count(bug, advice) != 1 || strings.Count(bug, "\n**Fix.** ") != 1 || !verdict.MatchString(bug) {
			t.Errorf("%q in %s must say what to do, and give one of the fixes that the page defines. What has no fix belongs in %s", headingOf(bug), bugsPage, limitsPage)
		}
	}
}
