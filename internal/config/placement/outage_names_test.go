package placement_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

const spareCircuit = "  - {id: CA, ends: [c, a], capacity: 5Gbps, metric: 9}\n"

// edited applies the ring's inventory with some replacements.
func edited(t *testing.T, p *plan.Plan, replacements ...string) *plan.Plan {
	t.Helper()
	next, _, err := placement.Change(p, routed(t, strings.NewReplacer(replacements...).Replace(ringInventory)), dusk)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func expectOutages(t *testing.T, p *plan.Plan, want ...string) {
	t.Helper()
	var got []string
	for _, o := range p.Outages {
		got = append(got, strings.TrimPrefix(o.Name, "circuit:"))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the outages are of %q, want %q", got, want)
	}
}

func TestNoCircuitInheritsARemovedOnesOutage(t *testing.T) {
	p := placement.Found(routed(t, ringInventory), "test")
	cut := ordered(t, p, dusk, placement.OutageOrder{Name: "CA"})
	expectOutages(t, edited(t, cut, "id: CA, ends: [c, a]", "id: new, ends: [c, hub]"), "CA")
	expectOutages(t, edited(t, cut, spareCircuit, "", "id: B,", "id: CA, was: B,"), "(removed CA)")
	declared := ordered(t, p, dusk, placement.OutageOrder{Link: "CA/a"})
	expectOutages(t, edited(t, declared, "id: CA, ends: [c, a]", "id: new, ends: [c, hub]"))
}

func TestAnAlarmKeepsItsCircuitWhenAnotherTakesTheName(t *testing.T) {
	firing, resolved := placement.OutageOrder{Name: "CA", Alarm: "light/1"}, placement.OutageOrder{Name: "CA", Alarm: "light/1", End: true}
	cut := ordered(t, placement.Found(routed(t, ringInventory), "test"), dusk, firing)
	renamed := edited(t, cut, "id: CA,", "id: Z, was: CA,")
	for subject, p := range map[string]*plan.Plan{
		"Z":            edited(t, renamed, "id: CA,", "id: Z, was: CA,", "id: B,", "id: CA, was: B,"),
		"B":            edited(t, cut, "id: CA,", "id: B, was: CA,", "id: B,", "id: CA, was: B,"),
		"(removed CA)": edited(t, cut, spareCircuit, "", "id: B,", "id: CA, was: B,"),
	} {
		expectOutages(t, ordered(t, p, dusk, firing), subject)
		expectOutages(t, ordered(t, p, dusk, resolved))

		// Once it has cleared, the same alarm may mean either circuit.
		held := resolved
		held.Hold = time.Minute
		again := ordered(t, ordered(t, p, dusk, held), dusk, firing)
		expectOutages(t, again, slices.Sorted(slices.Values([]string{"CA", subject}))...)
		expectOutages(t, ordered(t, again, dusk, resolved))
	}
	// A script may give one alarm's name for two circuits.
	expectOutages(t, ordered(t, renamed, dusk, placement.OutageOrder{Name: "AB", Alarm: firing.Alarm}), "AB", "Z")
}
