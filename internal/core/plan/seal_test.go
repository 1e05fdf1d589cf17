package plan

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/unit"
)

var admin = SigningKey{1}

// signedPlan has two edges and a steward machine, which has yet to take over.
func signedPlan(inventory bool) *Plan {
	paths := []Path{{Name: "p", Links: []unit.LinkID{0}}}
	p := &Plan{
		Cluster: "c", Version: 1, MaxTTL: time.Minute, Lease: time.Minute, Reach: time.Hour, Features: GrowthFeatures,
		Nodes:    []Node{{Name: "a", Paths: paths}, {Name: "b", Paths: paths}, {Name: "m", StewardMachine: true}},
		Links:    []Link{{Name: "l", Capacity: 100, Lineup: 10, Sharers: []unit.NodeID{0, 1}}},
		Stewards: []Steward{{Name: "s", Founders: []unit.NodeID{0}}},
	}
	if inventory {
		p.Inventory, p.RoutedAt = Inventory{1}, 5
	}
	p.AddSigner(FoundingAdminToken, admin.Public(), admin)
	p.Sign(nil, admin)
	return p
}

func edited(p *Plan, edit func(*Plan)) *Plan {
	next := new(Plan)
	if err := codec.Unmarshal(codec.Marshal(p), next); err != nil {
		panic(err)
	}
	edit(next)
	return next
}

// takes reports whether a node with old would take next. It must not matter how that comes, or whether the node keeps an outline.
func takes(t *testing.T, old, next *Plan) bool {
	t.Helper()
	c := old.ChangeTo(next)
	whole := old.CheckWhole(next, next.Fit(), old.Anchors()) == nil
	for _, has := range []*Plan{old, old.OutlineFor(0)} {
		if err := has.CheckChange(&c, c.Hash(), has.Anchors()); (err == nil) != whole {
			t.Errorf("the whole plan is taken (%t), and the change gives %v", whole, err)
		}
	}
	return whole
}

// disturb gives a value some other.
func disturb(v reflect.Value) {
	switch {
	case v.CanInt():
		v.SetInt(v.Int() + 1)
	case v.CanUint():
		v.SetUint(v.Uint() + 1)
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "x")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
	default:
		disturb(v.Field(0))
	}
}

// A field that is added, and not listed here, must need a signature.
func TestOnlyTheListedFieldsAreTheClustersOwn(t *testing.T) {
	always := []string{"Plan.Author", "Plan.History", "Plan.MachinesOnly"}
	routed := []string{"Plan.Version", "Plan.Outages", "Plan.Detours", "Plan.RoutedAt", "Plan.Limits", "Plan.LimitsMade", "Node.Paths", "Link.Out", "Link.Forecasts", "Link.Sharers", "Link.Former"}
	parts := []func(*Plan) any{
		func(p *Plan) any { return p }, func(p *Plan) any { return &p.Nodes[1] },
		func(p *Plan) any { return &p.Links[0] }, func(p *Plan) any { return &p.Stewards[0] },
	}
	for _, inventory := range []bool{false, true} {
		old := signedPlan(inventory)
		for _, part := range parts {
			kind := reflect.TypeOf(part(old)).Elem()
			for field := range kind.Fields() {
				name := kind.Name() + "." + field.Name
				if name == "Plan.Outline" { // Follows refuses one.
					continue
				}
				next := edited(old, func(p *Plan) { disturb(reflect.ValueOf(part(p)).Elem().FieldByIndex(field.Index)) })
				if own := slices.Contains(always, name) || inventory && slices.Contains(routed, name); takes(t, old, next) != own {
					t.Errorf("with an inventory (%t), a change of %s needs no signature: %t", inventory, name, !own)
				}
			}
		}
	}
}

func TestAClusterThatKeepsDetoursMayChangeOnlyThose(t *testing.T) {
	old := edited(signedPlan(false), func(p *Plan) { p.KeepsDetours = true })
	old.Sign(nil, admin)
	for name, taken := range map[string]bool{"Detours": true, "Version": true, "Outages": false, "RoutedAt": false, "KeepsDetours": false, "Limits": false} {
		if next := edited(old, func(p *Plan) { disturb(reflect.ValueOf(p).Elem().FieldByName(name)) }); takes(t, old, next) != taken {
			t.Errorf("a change of %s needs no signature: %t", name, !taken)
		}
	}
}

func TestTheClustersOwnChangesAreBounded(t *testing.T) {
	for name, c := range map[string]struct {
		inventory, taken bool
		edit             func(*Plan)
	}{
		"the machines take over":        {false, true, func(p *Plan) { p.Version, p.MachinesOnly = 2, true }},
		"and skip a version":            {false, false, func(p *Plan) { p.Version, p.MachinesOnly = 3, true }},
		"the last reroute":              {true, true, func(p *Plan) { p.Version += mostReroutes }},
		"one more":                      {true, false, func(p *Plan) { p.Version += mostReroutes + 1 }},
		"a line-up moves":               {true, true, func(p *Plan) { p.Links[0].Capacity, p.Links[0].Lineup = 110, 0 }},
		"a line-up is less than none":   {true, false, func(p *Plan) { p.Links[0].Capacity, p.Links[0].Lineup = 120, -10 }},
		"the inventory goes":            {true, false, func(p *Plan) { p.Inventory = nil }},
		"a path goes, and no inventory": {false, false, func(p *Plan) { p.Nodes[1].Paths = nil }},
	} {
		if old := signedPlan(c.inventory); takes(t, old, edited(old, c.edit)) != c.taken {
			t.Errorf("%s: it is taken: %t", name, !c.taken)
		}
	}
	handedOver := edited(signedPlan(true), func(p *Plan) { p.Version, p.MachinesOnly = 2, true })
	if takes(t, handedOver, edited(handedOver, func(p *Plan) { p.Version, p.MachinesOnly = 3, false })) {
		t.Error("the edges have got their authority back")
	}
}

// An arrear fences a link until it expires, whatever the operator does.
func TestOnlyARefoundingAddsArrears(t *testing.T) {
	first := signedPlan(true)
	owing := func(p *Plan, since Rank) *Plan {
		return edited(p, func(p *Plan) { p.Arrears = append(p.Arrears, Arrear{Until: 1 << 60, Since: since}) })
	}
	rerouted := func(p *Plan) *Plan { return edited(p, func(p *Plan) { p.Version++ }) }
	asSigned := edited(first, func(p *Plan) { p.Version, p.Stewards[0].Generation = 2, 1 })
	asSigned.Sign(first, admin)
	refounded := owing(asSigned, asSigned.Rank())
	applied := rerouted(refounded)
	applied.Sign(refounded, admin)
	for name, c := range map[string]struct {
		old, next *Plan
		taken     bool
	}{
		"a refounding adds one":               {first, refounded, true},
		"a folder lacks it":                   {asSigned, rerouted(refounded), true},
		"it stays":                            {applied, rerouted(applied), true},
		"it expires":                          {applied, edited(rerouted(applied), func(p *Plan) { p.Arrears = nil }), true},
		"a reroute adds one":                  {first, owing(rerouted(first), rerouted(first).Rank()), false},
		"and dates it back":                   {first, owing(rerouted(first), first.Rank()), false},
		"it does so after a refounding":       {refounded, owing(rerouted(refounded), rerouted(refounded).Rank()), false},
		"a refounding's is from a later plan": {first, owing(asSigned, Rank{Arbiter: 9}), false},
	} {
		if takes(t, c.old, c.next) != c.taken {
			t.Errorf("%s: it is taken: %t", name, !c.taken)
		}
	}
}

// The signature of a change leaves the arrears out, since the node that commits it drops those that have expired.
func TestKnownIssueAThiefAddsAnArrearToAnAdminsChange(t *testing.T) {
	first := signedPlan(false)
	next := edited(first, func(p *Plan) { p.Version++ })
	next.Sign(first, admin)
	if next.AddArrears([]Arrear{{Until: 1 << 60}}); !takes(t, first, next) {
		t.Error("it is refused, so this is no longer a known issue")
	}
}

func TestASignatureOutranksAnyVersionsUnderAnEarlierOne(t *testing.T) {
	first := signedPlan(true)
	signedAfterFirst := func(wait time.Duration) *Plan {
		next := edited(first, func(p *Plan) { p.Version, p.Wait = 2, wait })
		next.Sign(first, admin)
		return next
	}
	inflated := func(p *Plan) *Plan { return edited(p, func(p *Plan) { p.Version += 1000 }) }
	won, lost := signedAfterFirst(1), signedAfterFirst(2)
	if !takes(t, first, won) || !won.Rank().After(inflated(first).Rank()) {
		t.Error("the signed plan does not replace the first, or its thousandth successor")
	}
	if takes(t, won, inflated(lost)) {
		t.Error("a proposal that has lost its race wins under a later version")
	}
}
