package chaos

import "testing"

func TestAdviceChangesNothingButTheFlag(t *testing.T) {
	t.Parallel()
	var advised uint64
	for _, seed := range []uint64{0, 1, 2, 7, 8, 9, 14, 15, 16, 21, 22, 23} {
		with, without := newTrial(seed, nil), newAdvisedTrial(seed, nil, nil)
		for _, run := range []*trial{with, without} {
			run.sizeless = true // A plan with the flag is a few bytes longer.
			if violation := run.Play(run.script); violation != nil {
				t.Fatalf("seed %d: %v", seed, violation)
			}
		}
		seen := with.Check.Counts
		advised, seen.Advice = advised+seen.Advice, 0
		if seen != without.Check.Counts || with.Check.Answers != without.Check.Answers {
			t.Errorf("seed %d has %+v and the digest %x with enforce: false, and %+v and %x without", seed, seen, with.Check.Answers, without.Check.Counts, without.Check.Answers)
		}
	}
	if advised < 100 {
		t.Errorf("only %d rejections were advisory", advised)
	}
}
