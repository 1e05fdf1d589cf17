package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

const (
	// searchedAtOnce bounds the edges that one search waits for.
	searchedAtOnce = 256
	// firstHelping is all that an edge is asked for at first, unless the page begins with it. Each might otherwise send a whole page.
	firstHelping = 16
	// mostHeld ends all further helpings. A search gets so many only if its later edges answer long before the earlier.
	mostHeld = 16 * pageSize
	// An edge has searchPatience for its part of one page, and wholeSearchPatience for its parts of all. It could otherwise name further pages for ever.
	searchPatience, wholeSearchPatience = 3 * time.Second, time.Minute
	// secondPatience is for a second try. It is short, since every silent edge costs it.
	secondPatience  = time.Second
	defaultPageSize = 100
)

var (
	errNoOwner  = status.Error(codes.InvalidArgument, "a search of the fleet needs an owner")
	errLongPage = status.Error(codes.Internal, "the edge gave more than it was asked for")
)

// Invoker makes unary calls to one node, as a *grpc.ClientConn does.
type Invoker interface {
	Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error
	Close() error
}

// Opener gives a search its way to one edge.
type Opener func(*Node) (Invoker, error)

// List reads one page of an owner's reservations on all edges, as Directory.Search does.
func (f *Fleet) List(ctx context.Context, request *v1.ListRequest) (*v1.ListResponse, error) {
	return f.Directory().Search(ctx, request, f.openOwn)
}

// ListRejections reads an owner's recent rejections on all edges, as Directory.SearchRejections does.
func (f *Fleet) ListRejections(ctx context.Context, request *v1.ListRejectionsRequest) (*v1.ListRejectionsResponse, error) {
	return f.Directory().SearchRejections(ctx, request, f.openOwn)
}

// openOwn gives a search connections of its own, or it would leave as many open as there are edges.
func (f *Fleet) openOwn(n *Node) (Invoker, error) { return newLine(f.connect, false, n.Halves()) }

// Search reads one page of an owner's reservations, or of the stranded ones, in the order of their edges' ids. Each shows its Edge.
// An edge that gives no answer is named in UnansweredEdges, and is not asked again for later pages.
// It fails only if ctx ends, or if the request or its token is one that no edge takes.
func (d *Directory) Search(ctx context.Context, request *v1.ListRequest, open Opener) (*v1.ListResponse, error) {
	from, err := parseSearchToken(request.PageToken)
	switch {
	case err != nil:
		return nil, err
	case request.Owner == "" && !request.Stranded:
		return nil, errNoOwner
	case request.After != "":
		return nil, status.Error(codes.InvalidArgument, "an event cursor is one edge's, so a search of the fleet takes none")
	case request.PageSize > pageSize:
		return nil, status.Errorf(codes.InvalidArgument, "a page may have at most %d entries", pageSize)
	}
	first, _ := slices.BinarySearchFunc(d.edges, from.edge, func(n *Node, id string) int { return cmp.Compare(n.ID, id) })
	s := search{owner: request.Owner, stranded: request.Stranded, tenant: request.Tenant, size: int(cmp.Or(request.PageSize, defaultPageSize)), from: from, edges: d.edges[first:], open: open}
	finds := s.askAll(ctx)
	if ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return s.page(finds)
}

// searchToken is where a page of a search begins: at an edge, and at one of that edge's own pages.
type searchToken struct {
	edge, page string
	spent      time.Duration // The edge has taken so long over its earlier pages.
}

func (t searchToken) String() string {
	text := t.edge + "\n" + t.page // No id has a line break.
	if t.page != "" {
		text += "\n" + t.spent.String()
	}
	return base64.RawURLEncoding.EncodeToString([]byte(text))
}

func parseSearchToken(text string) (searchToken, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	edge, page, whole := strings.Cut(string(raw), "\n")
	var spent time.Duration
	if end := strings.LastIndexByte(page, '\n'); end >= 0 && err == nil {
		spent, err = time.ParseDuration(page[end+1:])
		page = page[:end]
	}
	if text != "" && (err != nil || !whole) {
		return searchToken{}, status.Error(codes.InvalidArgument, "the page token is not from a search of the fleet")
	}
	return searchToken{edge, page, spent}, nil
}

// search is the work for one page.
type search struct {
	owner    string
	stranded bool
	tenant   *string
	size     int
	from     searchToken
	edges    []*Node
	open     Opener
	found    []atomic.Int64 // Each edge has given so many reservations.
	held     atomic.Int64   // This is their sum.
}

// hasEnough reports whether an edge need give no more. What later ones have given cannot fill the page, which ends at the first that stops short.
func (s *search) hasEnough(edge int) bool {
	lacking := s.size
	for i := range edge + 1 {
		lacking -= int(s.found[i].Load())
	}
	return lacking <= 0 || s.held.Load() >= mostHeld
}

// find is what one edge gave: at most a page.
type find struct {
	reservations []*v1.Reservation
	next         string // The edge has more after this token.
	spent        time.Duration
	incomplete   bool
	oneTenant    *bool
	err          error
}

// askAll asks the edges in order, until they have given a page.
func (s *search) askAll(ctx context.Context) []find {
	finds := make([]find, len(s.edges))
	s.found = make([]atomic.Int64, len(s.edges))
	asked := visit(ctx, len(s.edges), func(i int) (enough bool) {
		finds[i] = s.ask(ctx, i)
		return int(s.held.Load()) >= s.size
	})
	return finds[:asked]
}

// visit calls ask for 0, 1 and so on, many at once, until one has had enough. It returns how many it has called.
func visit(ctx context.Context, count int, ask func(int) (enough bool)) int {
	var begun atomic.Int64
	var stop atomic.Bool
	var askers sync.WaitGroup
	for range min(searchedAtOnce, count) {
		askers.Go(func() {
			for !stop.Load() && ctx.Err() == nil {
				i := int(begun.Add(1)) - 1
				if i >= count {
					return
				}
				stop.CompareAndSwap(false, ask(i))
			}
		})
	}
	askers.Wait()
	return min(int(begun.Load()), count)
}

// twice gives an edge a second try. A search opens hundreds of connections at once, so the first may have failed on this side.
func twice(ctx context.Context, try func(context.Context) error) (err error) {
	for _, patience := range []time.Duration{searchPatience, secondPatience} {
		limited, cancel := context.WithTimeout(ctx, patience)
		err = try(limited)
		cancel()
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (s *search) ask(ctx context.Context, i int) (f find) {
	from, began := searchToken{}, time.Now()
	if s.edges[i].ID == s.from.edge {
		from = s.from
	}
	ctx, cancel := context.WithTimeout(ctx, wholeSearchPatience-from.spent)
	defer cancel()
	_ = twice(ctx, func(ctx context.Context) error { // The find has the error.
		f = s.read(ctx, i, from.page)
		return f.err
	})
	f.spent = from.spent + time.Since(began)
	return f
}

// read takes an edge's pages from a token on, until the search has enough for one of its own.
func (s *search) read(ctx context.Context, i int, token string) find {
	n := s.edges[i]
	edge, err := s.open(n)
	if err != nil {
		return find{err: err}
	}
	defer edge.Close()
	f, leads := find{next: token}, i == 0
	for len(f.reservations) < s.size {
		request, page := &v1.ListRequest{Owner: s.owner, Stranded: s.stranded, Tenant: s.tenant, PageSize: uint32(s.size - len(f.reservations)), PageToken: f.next}, new(v1.ListResponse)
		if !leads {
			request.PageSize = min(request.PageSize, uint32(max(firstHelping, 3*len(f.reservations))))
		}
		err := edge.Invoke(ctx, v1.AdmissionService_List_FullMethodName, request, page)
		if len(page.Reservations) > int(request.PageSize) {
			page, err = new(v1.ListResponse), errLongPage
		}
		for _, r := range page.GetReservations() {
			r.Edge = new(n.ID)
			f.reservations = append(f.reservations, r)
		}
		f.next, f.incomplete, f.err = page.GetNextPageToken(), f.incomplete || page.GetIncomplete(), err
		count := int64(len(f.reservations))
		s.held.Add(count - s.found[i].Swap(count))
		if f.oneTenant = cmp.Or(f.oneTenant, page.OneTenant); f.next == "" || !leads && s.hasEnough(i) {
			break
		}
	}
	return f
}

func (s *search) page(finds []find) (*v1.ListResponse, error) {
	var outcomes []error
	for _, f := range finds {
		outcomes = append(outcomes, f.err)
	}
	if err := refusal(outcomes); err != nil {
		return nil, err
	}
	if len(finds) > 0 && status.Code(finds[0].err) == codes.InvalidArgument {
		return nil, finds[0].err // The edge has restarted within its listing, so the search must begin again.
	}
	page := new(v1.ListResponse)
	for i, n := range s.edges {
		if i == len(finds) || i > 0 && len(page.Reservations)+len(finds[i].reservations) > s.size {
			page.NextPageToken = searchToken{edge: n.ID}.String()
			break
		}
		f := finds[i]
		page.Reservations = append(page.Reservations, f.reservations...)
		page.Incomplete = page.Incomplete || f.incomplete || f.err != nil
		page.OneTenant = cmp.Or(page.OneTenant, f.oneTenant)
		if f.err != nil {
			page.UnansweredEdges = append(page.UnansweredEdges, n.ID)
		}
		if f.next != "" {
			page.NextPageToken = searchToken{n.ID, f.next, f.spent}.String()
			break
		}
	}
	if s.stranded { // An edge of 0.8.0 lists them all.
		page.Reservations = slices.DeleteFunc(page.Reservations, func(r *v1.Reservation) bool { return !r.Stranded })
	}
	return page, nil
}

// refusal tells a search that is at fault from edges that are. One edge alone may refuse a token of which it has yet to hear.
func refusal(outcomes []error) (refusal error) {
	for _, err := range outcomes {
		switch status.Code(err) {
		case codes.OK:
			return nil
		case codes.InvalidArgument, codes.Unauthenticated, codes.PermissionDenied:
			refusal = err
		}
	}
	return refusal
}

// SearchRejections reads an owner's latest hundred rejections, newest first. It treats edges as Search does.
func (d *Directory) SearchRejections(ctx context.Context, request *v1.ListRejectionsRequest, open Opener) (*v1.ListRejectionsResponse, error) {
	if request.Owner == "" {
		return nil, errNoOwner
	}
	var mu sync.Mutex
	all, outcomes := new(v1.ListRejectionsResponse), make([]error, len(d.edges))
	visit(ctx, len(d.edges), func(i int) bool {
		var answer *v1.ListRejectionsResponse
		outcomes[i] = twice(ctx, func(ctx context.Context) (err error) {
			answer, err = askRejections(ctx, request, open, d.edges[i])
			return err
		})
		mu.Lock()
		defer mu.Unlock()
		if answer.GetOneTenant() {
			all.OneTenant = answer.OneTenant
		}
		for _, r := range answer.GetRejections() {
			r.Edge = new(d.edges[i].ID)
			all.Rejections = append(all.Rejections, r)
		}
		slices.SortStableFunc(all.Rejections, func(a, b *v1.RecentRejection) int { return b.At.AsTime().Compare(a.At.AsTime()) })
		all.Rejections = all.Rejections[:min(len(all.Rejections), defaultPageSize)]
		return false
	})
	if err := cmp.Or(status.FromContextError(ctx.Err()).Err(), refusal(outcomes)); err != nil {
		return nil, err
	}
	for i, err := range outcomes {
		if err != nil {
			all.UnansweredEdges = append(all.UnansweredEdges, d.edges[i].ID)
		}
	}
	return all, nil
}

func askRejections(ctx context.Context, request *v1.ListRejectionsRequest, open Opener, n *Node) (*v1.ListRejectionsResponse, error) {
	edge, err := open(n)
	if err != nil {
		return nil, err
	}
	defer edge.Close()
	answer := new(v1.ListRejectionsResponse)
	return answer, edge.Invoke(ctx, v1.AdmissionService_ListRejections_FullMethodName, request, answer)
}
