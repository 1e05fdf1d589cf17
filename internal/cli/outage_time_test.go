package cli

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata" // The machine may have no zones.
)

func TestAnOutagesTimeIsReadAsTypedOrRefused(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2030, 5, 1, 12, 0, 0, 0, berlin)
	for text, want := range map[string]string{
		"90m":                       "2030-05-01T11:30:00Z",
		"2030-05-02T02:00:00Z":      "2030-05-02T02:00:00Z",
		"2030-05-02t02:00z":         "2030-05-02T02:00:00Z",
		"2030-05-02 02:00 UTC":      "2030-05-02T02:00:00Z",
		"2030-05-02 02:00:30 +0530": "2030-05-01T20:30:30Z",
		"2030-05-02T02:00-04:00":    "2030-05-02T06:00:00Z",
		" 2030-05-02  2:00 ":        "2030-05-02T00:00:00Z",
		"2030-03-31 03:00":          "2030-03-31T01:00:00Z",
		"2030-10-27 03:00":          "2030-10-27T02:00:00Z",
		"2030-03-31 02:30":          "skips that time",
		"2030-10-27 02:30":          "2030-10-27T02:30:00+02:00 or 2030-10-27T02:30:00+01:00",
		"2030-02-30 02:00":          "day out of range",
		"2030-05-02 02:00 CST":      "neither",
		"2030-05-02":                "neither",
		"02:00":                     "neither",
	} {
		at, err := parseOutageTime(text, now)
		got := at.UTC().Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %q, and not %q", text, got, want)
		}
	}
}
