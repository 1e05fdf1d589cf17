package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownCode    = regexp.MustCompile("(?s)```.*?```")
	markdownLink    = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor     = regexp.MustCompile(`[^\w -]`)
)

func prose(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return markdownCode.ReplaceAllString(string(text), "")
}

func anchors(t *testing.T, path string) (all []string) {
	t.Helper()
	for _, heading := range markdownHeading.FindAllStringSubmatch(prose(t, path), -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return all
}

// followLinks fails the test for each dead link on a page, and counts all of them.
func followLinks(t *testing.T, page string) (links int) {
	t.Helper()
	for _, link := range markdownLink.FindAllStringSubmatch(prose(t, page), -1) {
		links++
		target := page
		if link[1] != "" {
			target = filepath.Join(filepath.Dir(page), link[1])
		}
		if _, err := os.Stat(target); err != nil || link[2] != "" && !slices.Contains(anchors(t, target), link[2]) {
			t.Errorf("%s has the dead link %s", page, link[0][1:])
		}
	}
	return links
}

// The archive's pages are also checked where they come from, since copying would hide a link that is dead there.
func TestNoLinkInTheManualIsDead(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	if said, err := exec.CommandContext(t.Context(), "../../scripts/copy-manual.sh", archive).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	links := 0
	check(t, fs.WalkDir(os.DirFS(archive), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(name) != ".md" {
			return err
		}
		for _, page := range []string{filepath.Join(archive, name), filepath.Join("../..", name)} {
			links += followLinks(t, page)
		}
		return nil
	}))
	if links < 100 {
		t.Errorf("only %d links were found", links)
	}
}
