//go:build !linux && !darwin

package client

import "time"

// timeSuspended is not measured on these systems.
func timeSuspended() time.Duration { return 0 }
