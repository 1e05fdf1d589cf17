package edge_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// script makes choices by the bytes that a fuzzer gives.
type script struct {
	*cluster
	data      []byte
	id        int // The last operation was about this one.
	sequence  call.Sequence
	revisions map[string]call.Revision
	wishes    map[string]call.Request
}

func oneOf[T any](s *script, from ...T) T {
	if len(s.data) == 0 {
		return from[0]
	}
	i := int(s.data[0]) % len(from)
	s.data = s.data[1:]
	return from[i]
}

func (s *script) option() call.Option {
	return call.Option{Path: oneOf(s, "tv", "tv", "bare", "alt"), Rate: oneOf[unit.Kbps](s, 1, 2000, 8000, 25_000, 90_000), Group: oneOf(s, "", "", "news", "sport")}
}

func (s *script) operation(tenant unit.Tenant) call.Request {
	if oneOf(s, true, false) {
		s.id = oneOf(s, 0, 1, 2, 3, 4, 5, 6, 7)
	}
	n, o := s.id, s.option()
	r := call.Request{
		Op: oneOf(s, call.Ensure, call.Ensure, call.Ensure, call.Ensure, call.Ensure, call.Reserve, call.Release, call.Release, call.Extend, call.Modify, call.Get),
		ID: fmt.Sprint("id", n), Tenant: tenant,
		Path: o.Path, Rate: o.Rate, Group: o.Group, TTL: oneOf(s, 3*time.Second, 15*time.Second, 50*time.Second, hour),
	}
	name := string(tenant) + r.ID
	switch last := s.wishes[name]; {
	case r.Op == call.Ensure && last.Op != 0 && oneOf(s, true, false, false):
		return last
	case r.Op == call.Ensure, r.Op == call.Release && oneOf(s, 0, 1, 2, 3, 4, 5, 6, 7) > 0:
		s.sequence++
		r.Sequence = s.sequence
	case oneOf(s, false, true):
		r.Revision = s.revisions[name]
	}
	if r.Op == call.Reserve && n < 6 {
		r.ID += oneOf(s, "a", "b", "c", "d")
	}
	if r.Op.Creates() {
		r.Class, r.Owner = []string{"", "tv", "call", "emergency"}[n%4], []string{"", "home"}[n/4]
	}
	for range oneOf(s, 0, 0, 1, 2) {
		r.Options = append(r.Options, call.Option{}, s.option())
	}
	if oneOf(s, append(make([]bool, 15), true)...) {
		s.spoil(&r)
	} else if r.Op == call.Ensure {
		s.wishes[name] = r
	}
	return r
}

// spoil gives a request a field that no sensible caller would.
func (s *script) spoil(r *call.Request) {
	text := oneOf(s, "", "tv", "main", "\xff", strings.Repeat("x", call.MaxIDBytes), strings.Repeat("x", 256))
	number := oneOf[int64](s, 0, 1, -1, math.MaxInt64, math.MinInt64, int64(call.MaxRate), math.MaxUint32+1, int64(s.Time().Add(time.Minute)))
	links := oneOf(s, []string{"spare"}, []string{"spare", "up"}, []string{"up", "up"}, []string{text}, slices.Repeat([]string{"main"}, call.MaxLinks+1))
	oneOf(s,
		func() { r.ID = text }, func() { r.Path = text }, func() { r.Group = text }, func() { r.Owner = text }, func() { r.Class = text },
		func() { r.Tenant = unit.Tenant(text) }, func() { r.Path, r.Links = "", links }, func() { r.PathLinks, r.Path = links, text },
		func() { r.Path, r.Links, r.LinksKey = "", links, make([]call.LinkRef, oneOf(s, 1, 2, 3)) }, func() { r.LeaveGroup, r.Group = true, text },
		func() { r.Rate = unit.Kbps(number) }, func() { r.TTL = time.Duration(number) }, func() { r.TTL, r.Until = 0, unit.Time(number) },
		func() { r.Made = unit.Time(number) }, func() { r.Sequence = call.Sequence(number) }, func() { r.Sequence, r.Revision = 0, call.Revision(number) },
		func() { r.NamesIncarnation = true }, func() { r.Options = []call.Option{{Rate: unit.Kbps(number), Group: text}, {Links: links}} },
		func() { r.Options = make([]call.Option, oneOf(s, call.MaxOptions, call.MaxOptions+1)) }, func() { r.Parts = []call.Request{*r} },
		func() {
			r.Op, r.Cursor, r.Limit = oneOf(s, 0, call.List, call.ListEvents, call.Hint, call.Atomic, 99), uint64(number), int(number)
		},
	)()
}

func (s *script) request() call.Request {
	tenant := oneOf(s, everyTenant...)
	r := s.operation(tenant)
	if more := oneOf(s, 0, 0, 1, 1, 2, 3, 6); more > 0 {
		r = call.Request{Op: call.Atomic, Tenant: tenant, Parts: []call.Request{r}}
		for range more {
			r.Parts = append(r.Parts, s.operation(tenant))
		}
	}
	r.Wait, r.Stream, r.Follows = oneOf(s, 0, time.Second, time.Second), oneOf[call.StreamID](s, 0, 1), oneOf(s, false, true)
	return r
}

func (s *script) topology() letting {
	return letting{ownerLimit: 200 * mbps, edgeLimit: 300 * mbps, network: network{
		shortTTL: "20s", edges: 3, classes: threeClasses, main: oneOf(s, "1Gbps", "100Mbps", "20Mbps"), spare: oneOf(s, "300Mbps", "50Mbps"), untrusted: true,
	}}
}

func (s *script) disturb() {
	switch oneOf(s, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) {
	case 0:
		s.reboot()
	case 1:
		s.wipe(0)
	case 2:
		s.loseDiskAfter(func() call.Reservation { s.calls(); return call.Reservation{} })
	case 3, 4:
		s.setDown(oneOf(s, mainLink, spare), oneOf(s, true, false))
	case 5, 6:
		next := s.topology().parse(s.t)
		if _, diff, _ := placement.Change(s.node(0).Plan(), next, s.Time()); len(diff) > 0 {
			s.applyTopology(next)
		}
	case 7:
		s.endMany()
	default:
		s.Run(oneOf(s, 10*tick, time.Second, 3*time.Second, 12*time.Second, 40*time.Second))
	}
}

func (s *script) calls() {
	for range 50 {
		for _, a := range s.askAll(0, s.request(), s.request()) {
			answers := []call.Answer{a}
			if a.Page != nil {
				answers = a.Page.Parts
			}
			for _, part := range answers {
				if shown := part.Reservation; shown.Revision != 0 {
					s.revisions[string(shown.Tenant)+shown.ID] = shown.Revision
				}
			}
		}
	}
}

// Whatever callers send, and whatever state the edge is in, it answers each request, breaks no invariant, and can read its log.
func FuzzCalls(f *testing.F) {
	for seed := range byte(12) {
		data := make([]byte, 100_000)
		rand.NewChaCha8([32]byte{seed}).Read(data) //nolint:errcheck // It never fails.
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s := &script{data: data, revisions: map[string]call.Revision{}, wishes: map[string]call.Request{}}
		s.cluster = foundCluster(t, s.topology().parse(t), 0, 1)
		for s.calls(); len(s.data) > 0; s.calls() {
			s.disturb()
		}
		s.checkSums()
		s.reboot()
	})
}

// checkSums holds the edge's use to a listing, once only the reservations of an hour are left.
func (s *script) checkSums() {
	s.Run(2 * time.Minute)
	live, _ := s.pages(0, call.Request{Op: call.List, AllTenants: true})
	for i := range live {
		r := &live[i]
		if r.ID = string(r.Tenant) + "/" + r.ID; r.Group != "" {
			r.Group = string(r.Tenant) + ":" + r.Group
		}
	}
	if len(live) == s.node(0).Edge().Live { // Otherwise some are overdue.
		s.uses(0, s.listedUse(live, up, 0), s.listedUse(live, mainLink, 0), s.listedUse(live, spare, 0))
	}
}
