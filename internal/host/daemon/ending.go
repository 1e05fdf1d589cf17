package daemon

import (
	"cmp"
	"errors"
	"log/slog"
)

// ending is how a run has ended.
type ending struct {
	asked    bool  // A signal asked for the stop.
	cause    error // Otherwise this ended the run, or nothing if its tether closed.
	disk     error // The disk has failed.
	unbacked error // The folder must be kept.
}

// report returns what the exit status must say. After a stop that was asked for, that is only whether the folder
// may be thrown away, since a failed disk is the usual reason to ask.
func (e ending) report(log *slog.Logger) error {
	if e.disk != nil {
		log.Warn("the disk has not saved everything", "error", e.disk)
	}
	if e.unbacked != nil {
		log.Warn("this folder must be kept", "cause", e.unbacked)
	}
	log.Info("stopped")
	if e.asked {
		return e.unbacked
	}
	return cmp.Or(errors.Join(e.cause, e.disk), e.unbacked)
}
