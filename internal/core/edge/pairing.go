package edge

import (
	"errors"

	"headroom/internal/core/unit"
)

// Lead returns the run's number if the process serves, and whether the other machine could take over.
func (r *Runner) Lead() (run unit.RunNumber, paired bool) {
	if !r.Serves() {
		return 0, false
	}
	return r.edge.run().Number, false
}

// TakingOver reports whether the process is likely to be ready within a few round trips, in place of the other machine.
func (r *Runner) TakingOver() bool { return false }

// GiveUpHalf takes an operator's word to do without the other machine.
func (r *Runner) GiveUpHalf(unit.RunNumber) error {
	return errors.New("the edge is not waiting for its other machine")
}
