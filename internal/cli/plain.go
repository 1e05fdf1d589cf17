package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api/reason"
	"headroom/internal/host/nodedir"
)

// proxyNoteStart begins the remark that the client adds to a failure if a proxy is in the way.
const proxyNoteStart = " (HTTPS_PROXY"

// plainError drops the "rpc error: code = ..." wrapping from a gRPC status.
func plainError(err error) error {
	s, ok := status.FromError(err)
	switch {
	case err == nil || !ok:
		return err
	case s.Code() == codes.DeadlineExceeded:
		_, proxy, _ := strings.Cut(s.Message(), proxyNoteStart)
		if proxy != "" {
			proxy = proxyNoteStart + proxy
		}
		return errors.New("the edge did not answer in time" + proxy)
	case s.Code() == codes.Canceled && strings.Contains(s.Message(), "RST_STREAM"):
		return errors.New("a proxy has cut the call off; it is safe to run the command again")
	case s.Code() == codes.Canceled:
		return errors.New("interrupted; it is safe to run the command again")
	case reason.Of(err) == reason.NoEdgeNamed:
		return errors.New("that address is a gateway's, so say which edge with --edge or --subscriber")
	case reason.Of(err) == reason.NeedsAdminToken:
		return fmt.Errorf("this needs a valid admin token; give the cluster's %s, by --dir or --credential", nodedir.AdminFile)
	case reason.Of(err) == reason.WrongRole:
		return fmt.Errorf("%s; give the cluster's %s or another token with that role, by --dir or --credential", s.Message(), nodedir.AdminFile)
	case s.Code() == codes.Unauthenticated:
		return fmt.Errorf("%s; give a valid one with --credential FILE, as 'headroom token add --out FILE' makes it", s.Message())
	case s.Code() == codes.Unavailable && strings.Contains(s.Message(), "no application protocol"):
		return errors.New("that is not an edge's api address; it may be its peer address")
	case s.Code() == codes.Unavailable && strings.Contains(s.Message(), "does not look like a TLS handshake"):
		return errors.New("that address does not serve TLS; an edge on loopback takes http")
	case s.Code() == codes.Unavailable && strings.Contains(s.Message(), "unknown authority"):
		return errors.New("the edge is not of the cluster that the credential is for, or one of the two is from before a change of CA; " +
			"check --dir or --credential, and see 'headroom cert trust' and 'headroom cert renew'")
	case s.Code() == codes.Unavailable && strings.Contains(s.Message(), "server preface: http2"):
		return errors.New("that address does not serve plain gRPC; if it is an edge's, use https")
	case s.Code() == codes.Unavailable && strings.Contains(s.Message(), "server preface") && strings.Contains(s.Message(), "use of closed"):
		return errors.New("the edge takes the connection, but does not answer; it may be paused or overloaded")
	case s.Code() == codes.Unavailable && strings.HasPrefix(s.Message(), "connection error"):
		_, cause, _ := strings.Cut(s.Message(), "transport: ")
		return fmt.Errorf("cannot reach the edge: %s", strings.NewReplacer(`\"`, "", `"`, "").Replace(cmp.Or(cause, s.Message())))
	}
	return errors.New(s.Message())
}
