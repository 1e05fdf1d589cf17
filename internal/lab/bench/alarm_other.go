//go:build !linux

package bench

import "time"

// alarm wakes one goroutine on time.
type alarm struct{ timer *time.Timer }

func newAlarm() (*alarm, error) { return &alarm{time.NewTimer(0)}, nil }

// set replaces the time at which wait returns.
func (a *alarm) set(after time.Duration) { a.timer.Reset(after) }

func (a *alarm) wait()  { <-a.timer.C }
func (a *alarm) close() { a.timer.Stop() }
