package socket

import (
	"math"
	"time"
)

// Alarm is simply one of Go's timers here.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an alarm that is not set. The function must not wait.
func NewAlarm(bell func()) (*Alarm, error) { return &Alarm{time.AfterFunc(math.MaxInt64, bell)}, nil }

// Set has the alarm ring once, after a positive time, and not at the time that it had.
func (a *Alarm) Set(after time.Duration) { a.timer.Reset(after) }

// Close stops the timer.
func (a *Alarm) Close() error {
	a.timer.Stop()
	return nil
}
