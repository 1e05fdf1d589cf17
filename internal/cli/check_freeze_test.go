package cli

import (
	"strings"
	"testing"
)

func TestCheckSaysHowLongADarkEdgeKeepsItsQuota(t *testing.T) {
	const network = "\nlinks: [{id: l, capacity: 10Gbps}]\nedges: [{id: a, paths: {p: [l]}}, {id: b, paths: {p: [l]}}]"
	for settings, want := range map[string]string{
		"max_ttl: 4h":                   "keeps all of its quota for 4h10m. With 'short_ttl: 2m', its slack and the room of its short sessions return after 12m,",
		"max_ttl: 4h\nshort_ttl: 5m":    "short sessions for 15m, and the rest for 4h10m.",
		"max_ttl: 90s":                  "paths: 2.\nNo link",
		"max_ttl: 90s\ntrust_rtc: true": "paths: 2.\nNo link",
	} {
		if out, _, code := runCheck(t, settings+network); code != 0 || !strings.Contains(out, want) {
			t.Errorf("exit %d, and no %q in:\n%s", code, want, out)
		}
	}
	for _, bad := range []string{"4h", "5h", "0s", "-1m", "2", "soon"} {
		if _, errs, code := runCheck(t, "max_ttl: 4h\nshort_ttl: "+bad+network); code == 0 || !strings.Contains(errs, "short_ttl: ") {
			t.Errorf("short_ttl: %s gives exit %d:\n%s", bad, code, errs)
		}
	}
}
