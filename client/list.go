package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

const pageSize = 1000

// ErrIncomplete ends a listing from an edge that may not know all of its reservations.
var ErrIncomplete = errors.New("the edge is catching up or has lost its disk, so some reservations may be missing")

// UnansweredError ends a search of the fleet in place of ErrIncomplete, and matches that too.
type UnansweredError struct {
	Edges []string // These did not answer.
}

func (e *UnansweredError) Error() string {
	return "some reservations may be missing, since these edges did not answer: " + strings.Join(e.Edges, ", ")
}

func (*UnansweredError) Unwrap() error { return ErrIncomplete }

// List yields every live reservation. An error, if any, comes last, and has codes.InvalidArgument if the
// edge restarted meanwhile.
func (c *Client) List(ctx context.Context) iter.Seq2[*v1.Reservation, error] {
	return c.ListOwner(ctx, "")
}

// ListOwner is List for one owner's reservations. The empty owner means every reservation.
// At a gateway, a client that names no edge searches the fleet, as Fleet.ListOwner does.
func (c *Client) ListOwner(ctx context.Context, owner string) iter.Seq2[*v1.Reservation, error] {
	return c.list(ctx, owner, false)
}

// ListStranded is ListOwner for the reservations that are stranded. At a gateway it needs no owner to search the fleet.
func (c *Client) ListStranded(ctx context.Context, owner string) iter.Seq2[*v1.Reservation, error] {
	return c.list(ctx, owner, true)
}

func (c *Client) list(ctx context.Context, owner string, stranded bool) iter.Seq2[*v1.Reservation, error] {
	return allPages(owner, stranded, func(request *v1.ListRequest) (*v1.ListResponse, error) {
		return retry(ctx, c, func() (*v1.ListResponse, error) { return c.Admission.List(ctx, request) })
	})
}

// ListOwner yields an owner's reservations on all edges, each with its Edge. An error, such as an *UnansweredError, comes last.
func (f *Fleet) ListOwner(ctx context.Context, owner string) iter.Seq2[*v1.Reservation, error] {
	return f.list(ctx, owner, false)
}

// ListStranded is ListOwner for the reservations that are stranded. The empty owner means everybody's.
func (f *Fleet) ListStranded(ctx context.Context, owner string) iter.Seq2[*v1.Reservation, error] {
	return f.list(ctx, owner, true)
}

func (f *Fleet) list(ctx context.Context, owner string, stranded bool) iter.Seq2[*v1.Reservation, error] {
	return allPages(owner, stranded, func(request *v1.ListRequest) (*v1.ListResponse, error) { return f.List(ctx, request) })
}

func allPages(owner string, stranded bool, list func(*v1.ListRequest) (*v1.ListResponse, error)) iter.Seq2[*v1.Reservation, error] {
	return func(yield func(*v1.Reservation, error) bool) {
		request := &v1.ListRequest{PageSize: pageSize, Owner: owner, Stranded: stranded}
		incomplete := false
		var unanswered []string
		for {
			page, err := list(request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, r := range page.Reservations {
				if (r.Stranded || !stranded) && !yield(r, nil) { // An edge of an older release lists them all.
					return
				}
			}
			incomplete, unanswered = incomplete || page.Incomplete, append(unanswered, page.UnansweredEdges...)
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				break
			}
		}
		switch {
		case len(unanswered) > 0:
			yield(nil, &UnansweredError{unanswered})
		case incomplete:
			yield(nil, ErrIncomplete)
		}
	}
}

// ListEvents reads one page of the events after a cursor. The empty cursor means the oldest event
// that the edge keeps. The error has codes.OutOfRange if events after the cursor are gone.
func (c *Client) ListEvents(ctx context.Context, after string) (*v1.ListEventsResponse, error) {
	return retry(ctx, c, func() (*v1.ListEventsResponse, error) {
		return c.Admission.ListEvents(ctx, &v1.ListEventsRequest{After: after, PageSize: pageSize})
	})
}

// WatchEvents yields the events after a cursor, a page at a time, and then new ones as they happen.
// A page may be empty. Save its Next once its events are handled, to go on from there later.
//
// If the edge restarts or cannot be reached, WatchEvents keeps trying, and goes on where it was. It
// skips only renewals that the edge no longer keeps, and repeats only if the edge has lost two disks in quick
// succession, so drop repeats by their sequence. It ends with an error: that of ctx, or one that waiting cannot cure, such as codes.OutOfRange, a
// certificate that does not verify, or ErrNoEdge once a fleet's edge has retired.
//
// Each watch has a connection of its own, since a proxy may stop a whole connection while one reader is slow.
func (c *Client) WatchEvents(ctx context.Context, after string) iter.Seq2[*v1.ListEventsResponse, error] {
	return func(yield func(*v1.ListEventsResponse, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.open, cancel)()

		var own ownLine
		defer own.close()
		request := &v1.ListEventsRequest{After: after, PageSize: pageSize}
		for pause := firstPause; ; pause = min(2*pause, lastPause) {
			after, token := request.After, c.latestToken()
			stopped, err := c.watch(ctx, &own, request, yield)
			if request.After != after {
				pause = firstPause
			}
			curable := passing(err) && !untrusted(err) || status.Code(err) == codes.Unauthenticated && c.latestToken() != token
			switch {
			case stopped:
			case !curable && ctx.Err() == nil:
				yield(nil, err)
			case !sleep(ctx, jitter(pause)):
				yield(nil, status.FromContextError(ctx.Err()).Err())
			default:
				continue
			}
			return
		}
	}
}

func (c *Client) latestToken() string {
	if c.options.LatestToken == nil {
		return c.options.Token
	}
	return c.options.LatestToken()
}

// ownLine is a watch's connection. One that learns the halves of a pair outlasts its streams, since nothing else may know them.
type ownLine struct{ *Line }

func (o *ownLine) close() {
	if o.Line != nil {
		_ = o.Close()
		o.Line = nil
	}
}

// watch reads one stream, and moves the request's cursor along. It reports whether yield stopped it.
func (c *Client) watch(ctx context.Context, own *ownLine, request *v1.ListEventsRequest, yield func(*v1.ListEventsResponse, error) bool) (stopped bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if own.Line == nil {
		if own.Line, err = c.connect(ctx); err != nil {
			return false, err
		}
	}
	if !own.learns {
		defer own.close()
	}
	stream, err := v1.NewAdmissionServiceClient(own.Line).WatchEvents(ctx, request)
	for err == nil {
		var page *v1.ListEventsResponse
		if page, err = stream.Recv(); err == nil {
			if request.After = page.Next; !yield(page, nil) {
				return true, nil
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = errEnded
	}
	return false, err
}

var errEnded = status.Error(codes.Unavailable, "the edge ended the stream")
