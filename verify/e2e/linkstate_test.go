package e2e

import (
	"regexp"
	"testing"
)

// The command picks an edge at random, and those that have just been cut off do not know it yet.
func TestALinkIsDeclaredDownAlthoughSomeEdgesHaveJustBeenCutOff(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up(t, dir)
	for range 4 {
		succeeds(t, "fault", "cut", "edge-001", "--dir", dir)
		succeeds(t, "link-down", "core-1", "--dir", dir)
		succeeds(t, "link-up", "core-1", "--dir", dir)
		succeeds(t, "fault", "heal", "edge-001", "--dir", dir)
	}
}

func TestSeveralLinksAreDeclaredInOneCommandOrNoneIs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up(t, dir)
	down := func(link string) bool {
		return regexp.MustCompile(`"down":\s*true`).MatchString(succeeds(t, "link", link, "--json", "--dir", dir))
	}
	fails(t, "no-such-link", "link-down", "core-1", "no-such-link", "--dir", dir)
	if down("core-1") {
		t.Fatal("a command that failed has declared a link down")
	}
	for _, command := range []string{"link-down", "link-up"} {
		succeeds(t, command, "core-1", "peering-1", "--dir", dir)
		if want := command == "link-down"; down("core-1") != want || down("peering-1") != want {
			t.Fatalf("%s did not reach both links", command)
		}
	}
}
