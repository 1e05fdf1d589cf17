package chaos

import "testing"

// The checker demands both halves: a reservation that only a tail has held is admitted again, and no other is.
func TestExactlyTheLostReservationsAreAdmittedAgain(t *testing.T) {
	summary := RunSome(t.Context(), 10_000, 1500, LosesTails, func(Outcome) {})
	for _, o := range summary.Failures {
		t.Errorf("headroom sim --chaos --trace --seed %d\n%v", o.Seed, o.Violation)
	}
	if calls := summary.Counts[tailCalls]; calls < 500 {
		t.Errorf("only %d calls named a lost revision", calls)
	}
}
