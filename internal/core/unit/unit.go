// Package unit holds the quantities and identifiers that every other package shares.
package unit

import (
	"cmp"
	"math"
	"time"
)

// Kbps is a bandwidth in decimal kilobits a second.
type Kbps int64

// Larger units of bandwidth.
const (
	Mbps Kbps = 1000
	Gbps      = 1000 * Mbps
	Tbps      = 1000 * Gbps
)

// Time is an instant of calendar time, in nanoseconds since the Unix epoch.
type Time int64

// TimeOf converts from the standard library's time.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Std converts to the standard library's time, in UTC.
func (t Time) Std() time.Time { return time.Unix(0, int64(t)).UTC() }

// Mono is a reading of a machine's monotonic clock, in nanoseconds. No time daemon steps or slews
// that clock, and it counts time suspended. A reading is never negative, and means nothing on
// another machine or after a reboot.
type Mono int64

// StopwatchID names one run of a machine's monotonic clock, so that two readings with the same one can be compared. Zero names none.
type StopwatchID uint64

// Never is later than every reading.
const Never Mono = math.MaxInt64

// Add returns m+d.
func (m Mono) Add(d time.Duration) Mono { return m + Mono(d) }

// Sub returns m-n.
func (m Mono) Sub(n Mono) time.Duration { return time.Duration(m - n) }

// Instant is both of a machine's clocks, read together.
type Instant struct {
	Wall Time
	Mono Mono
}

// NodeID is an index into the plan's nodes. It is never reused.
type NodeID uint32

// LinkID is an index into the plan's links. It is never reused.
type LinkID uint32

// StewardID is an index into the plan's stewards.
type StewardID uint32

// Generation orders a steward's foundings. The first is zero.
type Generation uint32

// Term is a Raft term: one leader's time in office.
type Term uint64

// Epoch numbers the periods of an account. Totals start from zero in each; the first is 1.
type Epoch uint32

// Tenant is the id of a party whose reservations are its own. Logs store it, so it outlasts any plan.
type Tenant string

// DefaultTenant has the tokens that name no tenant.
const DefaultTenant Tenant = ""

const defaultTenantName = "default"

// Name is what people call the tenant. It is never empty.
func (t Tenant) Name() string { return cmp.Or(string(t), defaultTenantName) }

// TenantNamed is the inverse of Name.
func TenantNamed(name string) Tenant {
	if name == defaultTenantName {
		return DefaultTenant
	}
	return Tenant(name)
}
