package gateway

import (
	"context"
	"errors"
	"strings"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/serve/uplink"
)

// This file gets a call to whichever half of a pair leads. The topology's line to the edge says which that is.

// needsLeader is false for a call that either half answers for itself, such as one for its metrics.
func needsLeader(path string) bool {
	return strings.HasPrefix(path, admissionPrefix) || path == gatePath ||
		path == v1.StatusService_ReportExport_FullMethodName || path == v1.RejectionService_ListRefused_FullMethodName
}

// sender sends a call on a connection. One that the half refused for not leading counts as unsent.
type sender func(*uplink.Conn) (sent bool, _ error)

// atLeader is onLink for an edge that may have a standby. It sends a call again only if that has had no effect.
func (t *trip) atLeader(ctx context.Context, send sender) (err error) {
	if t.line == nil {
		return t.onLink(send)
	}
	t.line.Pursue(ctx, func(lead *client.Lead) (missed bool) {
		t.lead = lead
		if err = t.relink(); err != nil {
			return false
		}
		err = t.onLink(func(conn *uplink.Conn) (bool, error) {
			sent, err := send(conn)
			missed, t.cutShort = !sent && err != nil && !errors.Is(err, uplink.ErrFull), sent && err != nil
			return sent, err
		})
		return missed
	})
	return err
}

// checkLead keeps a stream, which cannot be sent twice, from a half that is not known to lead.
func (t *trip) checkLead() error {
	if t.lead != nil && !t.lead.Confirmed() {
		return api.ErrNotLeader
	}
	return nil
}

func (t *trip) missedLeader(response uplink.Response) bool {
	return t.line != nil && api.IsNotLeader(statusOf(response))
}
