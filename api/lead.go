package api

import (
	"time"

	"headroom/api/reason"
)

// LeadHold is the longest that a half of a pair holds a call of GetLead.
const LeadHold = 5 * time.Second

// NotLeader is the message of ErrNotLeader.
const NotLeader = "not the leader: this half of the edge's pair does not lead it now, so the call had no effect; send it to the other"

// ErrNotLeader refuses a call at an edge's own node or at its standby, before the call has any effect.
var ErrNotLeader = reason.NotLeader.New(NotLeader)

// IsNotLeader reports whether an error has the reason of ErrNotLeader.
func IsNotLeader(err error) bool { return err != nil && reason.Of(err) == reason.NotLeader }
