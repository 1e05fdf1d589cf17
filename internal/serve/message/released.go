package message

import (
	"slices"

	"google.golang.org/grpc/status"

	"headroom/api/reason"
)

// The commands of 0.8.0 know the errors with these reasons by comparing the whole gRPC status, details included.
var comparedWhole = []reason.Reason{reason.NoEdgeNamed, reason.JustStarted, reason.EarlyToken, reason.NeedsAdminToken}

// unstated is an error that is written with no details.
type unstated struct{ error }

func (e unstated) GRPCStatus() *status.Status { return status.Convert(e.error) }

// AsReleased is for the gRPC errors of a cluster whose upgrade from 0.8.0 is not finished, where the commands of that
// release must still work. Package reason knows the errors that it changes by their messages.
func AsReleased(err error) error {
	if slices.Contains(comparedWhole, reason.Of(err)) {
		return unstated{err}
	}
	return err
}

func isUnstated(err error) bool {
	_, is := err.(unstated) //nolint:errorlint // It is the last to be applied.
	return is
}
