package gateway

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyItsWitnessClearsAnAlarm(t *testing.T) {
	word := func(status, label, witness string) string {
		return fmt.Sprintf(`{"status":%q,"fingerprint":%[2]q,"labels":{"alertname":%[2]q,"headroom_outage":"EAST",%[2]q:%q}}`, status, label, witness)
	}
	down, up := word("firing", downLabel, "near"), word("firing", upLabel, "near")
	first, _, _ := ordersOf([]byte(`{"alerts":[`+down+`]}`), "")
	for name, c := range map[string]struct {
		alerts []string
		clears bool
	}{
		"silence":                 {[]string{word("resolved", downLabel, "near")}, false},
		"a repair":                {[]string{word("resolved", downLabel, "near"), up}, true},
		"the end of an older one": {[]string{word("resolved", upLabel, "near")}, false},
		"both words":              {[]string{down, up}, false},
		"the far end":             {[]string{word("firing", upLabel, "far")}, false},
	} {
		orders, faults, err := ordersOf([]byte(`{"alerts":[`+strings.Join(c.alerts, ",")+`]}`), "")
		clears := false
		for _, o := range orders {
			clears = clears || o.End && o.Alarm == first[0].Alarm
		}
		if clears != c.clears || err != nil || len(faults) > 0 {
			t.Errorf("%s gives %v, %q and %v", name, orders, faults, err)
		}
	}
}
