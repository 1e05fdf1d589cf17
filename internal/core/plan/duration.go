package plan

import "time"

// MaxDuration bounds a plan's MaxTTL, and its Lease.
const MaxDuration = 366 * 24 * time.Hour
