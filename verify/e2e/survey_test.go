package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAStewardIsNotFoundedOnANodeThatHasJustDied(t *testing.T) {
	t.Parallel()
	network := func(links, firstPath string) string {
		text := "max_ttl: 1h\nlinks: [{id: core, capacity: 1G}" + links + "]\nedges:\n"
		for i := range 7 {
			text += fmt.Sprintf("- {id: e%d, region: r%d, paths: {p: [%s]}}\n", i, i%3, firstPath)
			firstPath = "core"
		}
		return writeFile(t, text)
	}
	dir, grown := t.TempDir(), network(", {id: up, capacity: 1G}", "up, core")
	up(t, dir, "--topology", network("", "core"))
	founders := func() []string {
		said := succeeds(t, "apply", grown, "--dry-run", "--edge", "e0", "--dir", dir)
		return strings.Split(regexp.MustCompile(`steward r0-s1: on (.*)`).FindStringSubmatch(said)[1], ", ")
	}
	dead := slices.DeleteFunc(founders(), func(name string) bool { return name == "e0" })[0]
	succeeds(t, "fault", "kill", dead, "--dir", dir)
	if chosen := founders(); slices.Contains(chosen, dead) {
		t.Errorf("%s is dead, and the founders are %v", dead, chosen)
	}
}
