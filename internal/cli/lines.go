package cli

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/host/names"
)

// edgesTried bounds what a failure costs that is not the edge's own, such as a steward without a leader.
const edgesTried = 3

// line is a connection to one edge, for both gRPC and AdminService.
type line struct {
	*connection
	http *http.Client
}

// lines are a command's ways into the cluster. An edge that has just been cut off does not know it yet, so
// anyEdge may pick it, and only a failed call shows that. Several calls may use lines at once.
type lines struct {
	to target

	mu      sync.Mutex
	current *line
	open    []*line // None is closed before the end, since calls may be under way on it.
}

func newLines(to *target, first *connection) *lines {
	l := &lines{to: *to}
	l.use(first)
	return l
}

func (l *lines) use(c *connection) {
	if i := slices.IndexFunc(l.open, func(old *line) bool { return old.url == c.url }); i >= 0 {
		_ = c.Close() // It has made no call.
		l.current = l.open[i]
		return
	}
	// The transport takes the same way as the gRPC connection, through a proxy or not.
	transport := &http.Transport{DialContext: names.DialContext, TLSClientConfig: c.options.TLS, Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: atOnce}
	l.current = &line{c, &http.Client{Transport: transport}}
	l.open = append(l.open, l.current)
}

func (l *lines) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, each := range l.open {
		each.http.CloseIdleConnections()
		_ = each.Close() // Nothing that the command did depends on it.
	}
}

// other returns the line to use in place of one that has failed, or with nil the one in use. It returns
// the failed one if the operator has named that edge, or if no other answers.
func (l *lines) other(ctx context.Context, failed *line) *line {
	l.mu.Lock()
	defer l.mu.Unlock()
	if failed != l.current || l.to.namesEdge() {
		return l.current
	}
	l.to.failed = append(l.to.failed[max(0, len(l.to.failed)-edgesTried+2):], failed.name)
	if c, err := l.to.anyEdge(ctx); err == nil {
		l.use(c)
	}
	return l.current
}

// throughAny makes a call through the edge in use, and through others while it fails as it would at an edge that is cut off.
func throughAny[A any](ctx context.Context, all *lines, timeout time.Duration, call func(context.Context, *line) (A, error)) (A, error) {
	for l, tried := all.other(ctx, nil), 1; ; tried++ {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		answer, err := call(attempt, l)
		cancel()
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded || tried == edgesTried {
			return answer, err
		}
		next := all.other(ctx, l)
		if next == l {
			return answer, err
		}
		l = next
	}
}
