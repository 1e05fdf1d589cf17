package call

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestARevisionNeverDatesItsAdmitTooEarly(t *testing.T) {
	const noon unit.Time = 1.8e18
	for step := range 100_000 {
		admit := noon.Add(time.Duration(step) * 100_003 * time.Microsecond)
		for _, age := range []time.Duration{0, time.Second, 2 * time.Hour, 3 * time.Hour, 1000 * time.Hour} {
			revision := FirstRevision(admit).Next(admit.Add(age))
			if got := revision.AdmittedBy(revision.Passed() - 1); got < AdmitDate(admit) || got >= revision.Passed() || age <= 2*time.Hour && got != AdmitDate(admit) {
				t.Fatalf("an admit at %d is dated %d after %v", admit, got, age)
			}
		}
	}
}
