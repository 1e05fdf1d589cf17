// Package refused remembers which ids an edge has rejected, each once, until an export has had the time to read them.
// It keeps all in memory, and a bounded amount. See journal/refused-ids.md.
package refused

import (
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	// Ripening is how long a refusal whose reason may pass is held back. The retry usually shows the true one.
	Ripening = time.Second
	// idsPerPlace is how many more ids are told from their retries than refusals are kept. An id takes a tenth of the memory.
	idsPerPlace = 4
	// mostAtOnce bounds how long a reader holds up Add.
	mostAtOnce = 1000
)

// Refusal is the first rejection of an id. It is never modified.
type Refusal struct {
	Number   uint64
	At       time.Time
	Op       call.Op
	Reason   call.Reason
	Advisory bool
	Rate     unit.Kbps

	Tenant                 unit.Tenant
	ID, Owner, Class, Path string
	Links                  []string
	Link, FullClass        string
}

// Feed is the latest refusals of one process.
type Feed struct {
	Name  string
	Began time.Time

	mu     sync.Mutex
	ring   []*Refusal
	latest uint64
	known  knownIDs
}

// NewFeed returns one that keeps so many refusals.
func NewFeed(places int, now time.Time) *Feed {
	return &Feed{Name: rand.Text()[:12], Began: now, ring: make([]*Refusal, places), known: newKnownIDs(idsPerPlace*places, now)}
}

// passes reports whether a reason says only that the edge was not ready for the request.
func passes(r call.Reason) bool { return r == call.QuotaOnItsWay || r == call.CatchingUp }

// Add takes a rejection whose Reservation says what was asked for. It returns nil for a retry that shows nothing new.
// So an id is returned once, or a second time if its first reason passes and a later one does not.
func (f *Feed) Add(now time.Time, p *plan.Plan, self unit.NodeID, op call.Op, a *call.Answer) *Refusal {
	id := f.known.keyOf(a.Reservation.Tenant, a.Reservation.ID)
	f.mu.Lock()
	defer f.mu.Unlock()
	first := f.known.find(now, id)
	if a.Reason == call.RejectedBefore || first != 0 && (first.lasts() || passes(a.Reason)) {
		return nil
	}
	r := describe(now, p, self, op, a)
	if r.Number = first.number(); first == 0 {
		f.latest++
		r.Number = f.latest
		*f.place(r.Number) = r
	} else if held := *f.place(r.Number); held.Number == r.Number && f.ripens(held, now) {
		r.At = held.At
		*f.place(r.Number) = r
	}
	f.known.note(now, id, firstOf(r.Number, !passes(r.Reason)))
	return r
}

func (f *Feed) place(number uint64) **Refusal { return &f.ring[number%uint64(len(f.ring))] }

// ripens reports whether a refusal is held back. That holds up all later ones, so it ends once those fill half the ring.
func (f *Feed) ripens(r *Refusal, now time.Time) bool {
	return passes(r.Reason) && now.Sub(r.At) < Ripening && f.latest-r.Number < uint64(len(f.ring)/2)
}

// describe copies the request's strings into one allocation.
func describe(now time.Time, p *plan.Plan, self unit.NodeID, op call.Op, a *call.Answer) *Refusal {
	asked := &a.Reservation
	r := &Refusal{
		At: now, Op: op, Reason: a.Reason, Advisory: a.Advisory, Rate: asked.Rate,
		Class: p.CountsAs(asked.Class), Links: asked.Links, Link: a.Link, FullClass: a.Class,
	}
	var text strings.Builder
	path := asked.Path[:min(len(asked.Path), call.MaxNameBytes)]
	text.Grow(len(asked.Tenant) + len(asked.ID) + len(asked.Owner) + len(path))
	own := func(s string) string {
		text.WriteString(s)
		return text.String()[text.Len()-len(s):]
	}
	r.Tenant, r.ID, r.Owner, r.Path = unit.Tenant(own(string(asked.Tenant))), own(asked.ID), own(asked.Owner), own(path)
	if len(r.Links) == 0 {
		r.Links = linksOf(p, p.Nodes[p.EdgeOf(self)].Paths, r.Path, r.Link)
	}
	return r
}

// linksOf names a path's links, or its protection's if only that has the link which stood in the way.
func linksOf(p *plan.Plan, paths []plan.Path, path, short string) []string {
	i, found := plan.FindPath(paths, path)
	if !found {
		return nil
	}
	isShort := func(l unit.LinkID) bool { return p.Links[l].Name == short }
	links := paths[i].Links
	if slices.ContainsFunc(paths[i].Protect, isShort) && !slices.ContainsFunc(links, isShort) {
		links = paths[i].Protect
	}
	names := make([]string, len(links))
	for i, l := range links {
		names[i] = p.Links[l].Name
	}
	return names
}

// Page is some refusals, oldest first.
type Page struct {
	Missed       uint64 // So many before them are no longer kept.
	Refusals     []*Refusal
	Next, Latest uint64
}

// Read returns up to so many refusals after a number. Zero means as many as it may.
func (f *Feed) Read(now time.Time, after uint64, most int) Page {
	if most <= 0 || most > mostAtOnce {
		most = mostAtOnce
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	after = min(after, f.latest)
	page := Page{Next: max(after, f.latest-min(f.latest, uint64(len(f.ring)))), Latest: f.latest}
	page.Missed = page.Next - after
	for page.Next < f.latest && len(page.Refusals) < most {
		r := *f.place(page.Next + 1)
		if f.ripens(r, now) {
			break
		}
		page.Refusals, page.Next = append(page.Refusals, r), r.Number
	}
	return page
}
