package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"headroom/internal/config/topology"
)

// block returns the first fenced block of a page that begins with a text.
func block(t *testing.T, page, start string) string {
	t.Helper()
	text, err := os.ReadFile("../../docs/" + page)
	check(t, err)
	found := regexp.MustCompile("(?s)```[a-z]*\n(" + regexp.QuoteMeta(start) + ".*?)```").FindSubmatch(text)
	if found == nil {
		t.Fatalf("%s has no block that begins with %q", page, start)
	}
	return string(found[1])
}

func TestTheManualsInventoryGoesThroughACutAndItsRepair(t *testing.T) {
	t.Parallel()
	inventory := writeFile(t, block(t, "operating/modelling.md", "max_ttl"))
	whole, cut := succeeds(t, "route", inventory), succeeds(t, "route", inventory, "--down", "river")
	network, err := topology.Parse("routed", []byte(whole))
	check(t, err)
	c := console{startCluster(t, network)}
	apply := func(topology, flags string) (string, error) {
		cmd := exec.CommandContext(t.Context(), binary, c.args("apply - "+flags)...)
		cmd.Stdin = strings.NewReader(topology)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	for id, terms := range map[string]string{"film": "--class tv --rate 4Gbps", "calls": "--class call --rate 2Gbps"} {
		eventually(t, func() error { return c.prints(id, "reserve --edge olt-1 --path vod --ttl 1h "+terms, id) })
	}

	out, err := apply(cut, "--dry-run")
	check(t, err)
	check(t, unless(strings.Contains(out, block(t, "operating/modelling.md", "OVERFILLED")), "the dry run differs from the manual:\n%s", out))
	out, err = apply(cut, "")
	check(t, unless(err != nil && strings.Contains(out, "sessions end"), "a change that strands a session was not refused:\n%s", out))

	_, err = apply(cut, "--yes")
	check(t, err)
	eventually(t, func() error { return c.prints("CKT-4/olt-1", "get calls --edge olt-1") })
	eventually(t, func() error { return c.prints("stranded", "get film --edge olt-1") })

	out, err = apply(whole, "")
	check(t, unless(err != nil && strings.Contains(out, "back in service") && !strings.Contains(out, "sessions end"),
		"the repair strands nothing, and should ask only whether the circuit is mended:\n%s", out))
	_, err = apply(whole, "--yes")
	check(t, err)
	for _, id := range []string{"calls", "film"} {
		eventually(t, func() error { return c.prints("CKT-1/olt-1", "get --edge olt-1", id) })
		eventually(t, func() error { return c.prints(id, "extend --edge olt-1 --ttl 2h", id) })
	}

	for want, changed := range map[string]string{
		"lowers max_ttl": strings.Replace(whole, "max_ttl: 4h", "max_ttl: 1h", 1),
		"will rank last": strings.Replace(whole, "id: call", "id: voice", 1),
		"demotes 1 of 2": strings.NewReplacer("id: call", "id: tv", "id: tv", "id: call").Replace(whole),
	} {
		out, err = apply(changed, "")
		check(t, unless(err != nil && strings.Contains(out, want), "apply should ask, and say %q:\n%s", want, out))
	}
}
