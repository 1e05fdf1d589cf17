package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A reservation may be modified, and then lapse at a restored expiry before its holder has seen that. The holder's regain must not undo
// the Modify. See journal/bug-a-regain-undid-a-modify.md.

// lastTerms are those on which a reservation lapsed at a restored or carried expiry. The log has them only in that event.
type lastTerms struct {
	revision call.Revision
	rate     unit.Kbps
	route    *routeNames
	group    string
}

const (
	lastTermsMemory = 96

	// A whole book may lapse at once. Terms from before the restore are kept only within this part of the endings' room, so that they crowd out no regain.
	restoredTermsShare = 16
)

// keepLastTerms remembers an entry that has lapsed, if its holder may have an earlier revision.
func (m *image) keepLastTerms(k book.Key, text []byte, entry *book.Entry, route *routeNames) {
	if _, carried := m.endings.find(carriedIDOf(k, entry)); !carried && !m.keepsRestoredTerms(k, entry) {
		delete(m.lastTerms, holderIDOf(k, entry.Revised())) // Those of an earlier lapse are no longer its last.
		return
	}
	if m.lastTerms == nil {
		m.lastTerms = map[endedID]lastTerms{}
	}
	_, group, _ := book.Split(text, entry)
	m.lastTerms[holderIDOf(k, entry.Revised())] = lastTerms{entry.Revised(), entry.Rate, route, string(group)}
}

func (m *image) keepsRestoredTerms(k book.Key, entry *book.Entry) bool {
	if !entry.Revised().Moved() || len(m.lastTerms) >= m.endings.room/restoredTermsShare {
		return false
	}
	_, overdue := m.endings.overdueAt(k, entry.Revised())
	return overdue
}

// recallLastTerms finds them again in the events of a replayed log.
func (m *image) recallLastTerms() {
	if m.endings.count() == 0 {
		return
	}
	for number := m.history.first; number < m.history.next; number++ {
		if v, route, text, entry := m.history.at(number); v.kind == call.Expired {
			id, _, _ := book.Split(text, &entry)
			m.keepLastTerms(book.KeyOf(string(id)), text, &entry, route)
		}
	}
}

// onLastTerms returns a regain as its caller would have sent it, had that seen the last Modify, or else the error to answer with.
// It keeps its own route if the last one is gone. Any other Reserve is left as it is.
func (e *Edge) onLastTerms(r *call.Request, k book.Key) (*call.Request, *call.Answer) {
	last, kept := e.lastTerms[holderIDOf(k, r.Revision)]
	if !kept || r.Revision == 0 || !r.Revision.Before(last.revision) {
		return r, nil
	}
	meant := *r
	meant.Revision, meant.Rate, meant.Group, meant.Options = last.revision, last.rate, last.group, nil
	switch links := e.presentNames(last.route); {
	case last.route.path != "" && !e.pathRemoved(last.route.path):
		meant.Path, meant.Links, meant.LinksKey, meant.PathLinks = last.route.path, nil, nil, nil
	case links != nil:
		meant.Path, meant.Links, meant.LinksKey, meant.PathLinks = "", links, nil, nil
	case !e.planCurrent():
		return nil, &planBehind
	default:
		for _, o := range r.Options {
			meant.Options = append(meant.Options, call.Option{Path: o.Path, Links: o.Links})
		}
	}
	return &meant, nil
}

// presentNames returns what a former route's links are called now, or nil if one has left the edge's paths or its number has gone to another.
func (e *Edge) presentNames(former *routeNames) (names []string) {
	for i, l := range former.links {
		name := plannedName(e.plan, l)
		if id, known := e.linkIDs[name]; !known || id != l || e.router.share(l).leaving || !slices.Contains(namesOf(&e.plan.Links[l]), former.linkNames[i]) {
			return nil
		}
		names = append(names, name)
	}
	return names
}
