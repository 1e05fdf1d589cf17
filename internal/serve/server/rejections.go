package server

import (
	"cmp"
	"container/list"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

const (
	rejectionsPerOwner = 8
	rejectionsListed   = 100
	rejectionTextBytes = 256 // A request that failed may have a path or a class of any length.
)

var callNames = map[call.Op]string{call.Reserve: "reserve", call.Ensure: "ensure", call.Modify: "modify", call.Extend: "extend"}

// rejections remembers why each owner's latest requests were turned down. When it is full, the tenant that has the
// most gives up the owner that it has heard of least lately. So a busy owner or tenant displaces only its own.
type rejections struct {
	limit int

	mu      sync.Mutex
	count   int
	tenants map[unit.Tenant]*tenantRejections
	spare   *ownerRejections // It has made way, and is for the next new owner. So a storm of them makes little garbage.
}

func newRejections(limit int) *rejections {
	return &rejections{limit: limit, tenants: map[unit.Tenant]*tenantRejections{}}
}

type tenantRejections struct {
	count  int
	order  list.List // It holds each owner's *ownerRejections, with the newest first in both.
	owners map[string]*list.Element
}

type ownerRejections []recentRejection

type recentRejection struct {
	verdict
	id, owner, cause string
	rate             unit.Kbps
	retryAfter       time.Duration
	edgeTime         unit.Time
	inDoubt          bool
	at               time.Time
	times            uint32
}

// verdict is what two of an owner's rejections must share to count as one. A caller may try again under a new id.
type verdict struct {
	op                           call.Op
	outcome                      call.Outcome
	reason                       call.Reason
	limit                        call.Limit
	advisory                     bool
	tenant                       unit.Tenant
	class, path, link, fullClass string
}

// repeats tells refusals apart by their causes too. Those of other errors have counts that change.
func (r *recentRejection) repeats(earlier *recentRejection) bool {
	return r.verdict == earlier.verdict && (r.cause == earlier.cause || !r.outcome.Refuses())
}

// kept copies text that may be overwritten, long, or not UTF-8.
func kept(text string) string {
	keepAll(&text)
	return text
}

// keepAll is kept for several texts, in one allocation.
func keepAll(texts ...*string) {
	size := 0
	for _, text := range texts {
		if *text = (*text)[:min(len(*text), rejectionTextBytes)]; !utf8.ValidString(*text) {
			*text = strings.ToValidUTF8(*text, "\uFFFD")
		}
		size += len(*text)
	}
	var all strings.Builder
	all.Grow(size)
	for _, text := range texts {
		all.WriteString(*text)
		*text = all.String()[all.Len()-len(*text):]
	}
}

// add takes an answer whose Reservation says what was asked for.
func (rs *rejections) add(op call.Op, a *call.Answer) {
	asked := &a.Reservation
	r := recentRejection{
		verdict: verdict{op, a.Outcome, a.Reason, a.Limit, a.Advisory, asked.Tenant, asked.Class, asked.Path, a.Link, a.Class},
		id:      asked.ID, owner: asked.Owner, cause: a.Cause, rate: asked.Rate, retryAfter: a.RetryAfter, edgeTime: a.EdgeTime, inDoubt: a.InDoubt, at: time.Now(), times: 1,
	}
	keepAll((*string)(&r.tenant), &r.class, &r.path, &r.id, &r.owner, &r.cause)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	t := rs.tenants[r.tenant]
	if t == nil {
		t = &tenantRejections{owners: map[string]*list.Element{}}
		rs.tenants[r.tenant] = t
	}
	place := t.owners[r.owner]
	if place == nil {
		if rs.spare == nil {
			rs.spare = new(ownerRejections)
		}
		place, rs.spare = t.order.PushFront(rs.spare), nil
		t.owners[r.owner] = place
	}
	if rs.count += t.add(place, r); rs.count > rs.limit {
		rs.makeRoom()
	}
}

// add returns by how many the count has grown.
func (t *tenantRejections) add(place *list.Element, r recentRejection) (grown int) {
	owner := place.Value.(*ownerRejections)
	recent := *owner
	before := len(recent)
	if i := slices.IndexFunc(recent, func(earlier recentRejection) bool { return r.repeats(&earlier) }); i >= 0 {
		r.times += recent[i].times
		recent = slices.Delete(recent, i, i+1)
	}
	recent = slices.Insert(recent[:min(len(recent), rejectionsPerOwner-1)], 0, r)
	*owner, grown = recent, len(recent)-before
	t.order.MoveToFront(place)
	t.count += grown
	return grown
}

func (rs *rejections) makeRoom() {
	var fullest unit.Tenant
	most := 0
	for id, t := range rs.tenants {
		if t.count > most {
			fullest, most = id, t.count
		}
	}
	t := rs.tenants[fullest]
	owner := t.order.Remove(t.order.Back()).(*ownerRejections)
	oldest := *owner
	delete(t.owners, oldest[0].owner)
	t.count, rs.count = t.count-len(oldest), rs.count-len(oldest)
	if cap(oldest) == 1 { // More room than that would not be counted.
		*owner, rs.spare = oldest[:0], owner
	}
	if t.count == 0 {
		delete(rs.tenants, fullest)
	}
}

// list returns the newest of those that a request sees.
func (rs *rejections) list(r *call.Request, pause func()) (found []recentRejection) {
	tenants := []unit.Tenant{r.Tenant}
	if r.AllTenants {
		rs.mu.Lock()
		tenants = slices.Sorted(maps.Keys(rs.tenants))
		rs.mu.Unlock()
	}
	for _, tenant := range tenants {
		pause()
		found = append(found, rs.newestOf(tenant, r.Owner)...)
		slices.SortStableFunc(found, func(a, b recentRejection) int { return b.at.Compare(a.at) })
		found = found[:min(len(found), rejectionsListed)]
	}
	return found
}

// newestOf returns an owner's, or without one, those of enough owners to include the tenant's newest.
func (rs *rejections) newestOf(tenant unit.Tenant, owner string) (found []recentRejection) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	switch t := rs.tenants[tenant]; {
	case t == nil:
	case owner == "":
		for place, owners := t.order.Front(), 0; place != nil && owners < rejectionsListed; place, owners = place.Next(), owners+1 {
			found = append(found, *place.Value.(*ownerRejections)...)
		}
	case t.owners[owner] != nil:
		found = slices.Clone(*t.owners[owner].Value.(*ownerRejections))
	}
	return found
}

func (r *recentRejection) message() *v1.RecentRejection {
	m := &v1.RecentRejection{
		At: timestamppb.New(r.at), Count: r.times, Call: callNames[r.op], Tenant: string(r.tenant), Owner: r.owner, Id: r.id,
		Class: r.class, Path: r.path, Kbps: uint32(r.rate),
	}
	a := &call.Answer{Outcome: r.outcome, Reason: r.reason, Limit: r.limit, Link: r.link, Class: r.fullClass, RetryAfter: r.retryAfter, EdgeTime: r.edgeTime, InDoubt: r.inDoubt, Advisory: r.advisory, Cause: r.cause}
	if failed(a) {
		m.Result = &v1.RecentRejection_Error{Error: errorMessage(a)}
	} else {
		m.Result = &v1.RecentRejection_Rejected{Rejected: rejection(a)}
	}
	return m
}

func (a *admission) listRejections(ctx context.Context, m *v1.ListRejectionsRequest) (*v1.ListRejectionsResponse, error) {
	who, r := callerOf(ctx), call.Request{Op: call.List, Owner: m.Owner}
	nameTenant(&r, m.GetTenant(), m.Tenant != nil)
	flawed := refusal(r.Op, sized(&r), roomForAll)
	if refused := cmp.Or(who.confine(&r), flawed); refused != nil {
		return nil, answerError(refused)
	}
	if self := &a.backend.Plan().Nodes[a.backend.Self()]; self.StewardMachine {
		return nil, answerError(call.NotAnEdge(self.Name))
	}
	response := &v1.ListRejectionsResponse{OneTenant: a.oneTenant(&r)}
	for _, found := range a.rejections.list(&r, who.party.readers.pause) {
		response.Rejections = append(response.Rejections, found.message())
	}
	return response, nil
}
