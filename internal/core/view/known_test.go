package view

import "testing"

func TestKnownIssueAnIDThatIsRefusedWithAGroupAndThenWithoutCountsTwice(t *testing.T) {
	const rate = 8_000
	var d Demand
	d.Add(at(0), Asker{ID: 7, Group: 9}, rate)
	d.Add(at(0), Asker{ID: 7}, rate)
	if sum := d.Sum(at(0)); sum != 2*rate {
		t.Errorf("it counts as %d kbps. If that is %d, the issue is fixed", sum, rate)
	}
}
