package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A restored reservation may be modified, and then lapse before its holder has seen that. The holder's regain must not undo
// the Modify. See journal/bug-a-regain-undid-a-modify.md.

// lastTerms are those on which a reservation lapsed at a carried expiry. The log has them only in that event.
type lastTerms struct {
	revision call.Revision
	rate     unit.Kbps
	route    *routeNames
	group    string
}

const lastTermsMemory = 96

// keepLastTerms remembers an entry that has lapsed, if it had been changed since it was restored.
func (m *image) keepLastTerms(k book.Key, text []byte, entry *book.Entry, route *routeNames) {
	if _, carried := m.endings.find(carriedIDOf(k, entry)); !carried {
		return
	}
	if m.lastTerms == nil {
		m.lastTerms = map[endedID]lastTerms{}
	}
	_, group, _ := book.Split(text, entry)
	m.lastTerms[holderIDOf(k, entry.Revised())] = lastTerms{entry.Revised(), entry.Rate, route, string(group)}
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

// onLastTerms returns a regain as its caller would have sent it, had that seen the last Modify. Any other Reserve is left as it is.
func (e *Edge) onLastTerms(r *call.Request, k book.Key) *call.Request {
	last, kept := e.lastTerms[holderIDOf(k, r.Revision)]
	if !kept || r.Revision == 0 || !r.Revision.Before(last.revision) {
		return r
	}
	meant := *r
	meant.Revision, meant.Rate, meant.Group, meant.Path = last.revision, last.rate, last.group, last.route.path
	meant.Links, meant.LinksKey, meant.PathLinks, meant.Options = nil, nil, nil, nil
	if meant.Path == "" || e.pathRemoved(meant.Path) {
		meant.Path = ""
		for _, l := range last.route.links {
			meant.Links = append(meant.Links, plannedName(e.plan, l))
		}
	}
	return &meant
}
