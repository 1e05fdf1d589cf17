package cli

import (
	"fmt"
	"strings"
	"testing"
)

// fleetText has edges in three regions with one link each, and a steward machine in each of the given regions.
func fleetText(edges int, head string, machines ...string) string {
	var links, nodes, stewards strings.Builder
	for i := range edges {
		fmt.Fprintf(&links, "  - {id: l%d, capacity: 1Tbps}\n", i)
		fmt.Fprintf(&nodes, "  - {id: e%d, region: r%d, paths: {p: [l%[1]d]}}\n", i, i%3)
	}
	for i, region := range machines {
		if i == 0 {
			stewards.WriteString("stewards:\n")
		}
		fmt.Fprintf(&stewards, "  - {id: s%d, region: %s}\n", i, region)
	}
	return "max_ttl: 90s\n" + head + stewards.String() + "links:\n" + links.String() + "edges:\n" + nodes.String()
}

func TestCheckAdvisesOnStewardMachines(t *testing.T) {
	for want, text := range map[string]string{
		"paths: 100.\nNo link":             fleetText(100, ""),
		"List 5 machines":                  fleetText(101, ""),
		"this network needs 5":             fleetText(101, "", "r0", "r1", "r2"),
		"Steward machines: 3.\nNo link":    fleetText(6, "", "r0", "r1", "r2"),
		"the loss of one stops":            fleetText(6, "", "r0", "r1"),
		"The blackout of one region":       fleetText(6, "", "r0", "r0", "r0", "r1", "r1"),
		"Steward machines: 5.\nNo link is": fleetText(6, "", "r0", "r0", "r0", "r1", "r2"),
		"Steward machines: 6.\nNo link is": fleetText(6, "", "r0", "r0", "r0", "r1", "r1", "r2"),
	} {
		if out, errs, code := runCheck(t, text); code != 0 || !strings.Contains(out, want) {
			t.Errorf("exit %d, and no %q in:\n%s%s", code, want, out, errs)
		}
	}
}

func TestCheckRefusesWhatDoesNotFitInMemory(t *testing.T) {
	text := fleetText(2000, "classes: [{id: a}, {id: b, up_to: 90%}, {id: c, up_to: 80%}]\n", "r0", "r1", "r2")
	if out, _, code := runCheck(t, text); code != 0 || !strings.Contains(out, "s0 needs about") {
		t.Errorf("exit %d:\n%s", code, out)
	}
	if _, errs, code := runCheck(t, text, "--memory", "64"); code != exitFailed || !strings.Contains(errs, "steward machine s0 would need about") {
		t.Errorf("exit %d:\n%s", code, errs)
	}
}

func TestCheckSaysWhatALargeChangeTakes(t *testing.T) {
	var paths strings.Builder
	for i := range 20 {
		fmt.Fprintf(&paths, "%s%d: [l0], ", strings.Repeat("p", 50), i)
	}
	for edges, warns := range map[int]bool{100: false, 1000: true} {
		out, errs, code := runCheck(t, strings.ReplaceAll(fleetText(edges, ""), "paths: {", "paths: {"+paths.String()))
		if code != 0 || strings.Contains(out, "MiB more at each edge") != warns {
			t.Errorf("with %d edges, exit %d:\n%s%s", edges, code, out, errs)
		}
	}
}

func TestCheckAdvisesMachinesForTheExpectedRate(t *testing.T) {
	for rate, want := range map[string]int{"0": 16, "100000": 16, "50000": 13, "800000": 32, "1": 8} {
		if out, errs, code := runCheck(t, fleetText(400, ""), "--rate", rate); code != 0 || !strings.Contains(out, fmt.Sprintf("List %d machines", want)) {
			t.Errorf("at %s a second, exit %d, and no advice of %d in:\n%s%s", rate, code, want, out, errs)
		}
	}
}
