package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// listing holds reservations until they can be sorted. It takes about 70 bytes for each beside its id
// and owner, because most of their terms are shared. Its output is written a row at a time.
type listing struct {
	rows   []listed
	shared map[sharedTerms]*sharedTerms

	unanswered []string // A search of the fleet lacks these edges.
}

type listed struct {
	id, owner string
	expires   unit.Time
	revision  uint64
	*sharedTerms
	kbps uint32
}

type sharedTerms struct {
	path, class, group     string
	tenant, edge, linksKey string
	links                  string // Separated by line breaks, which no name has.
	unconfirmed, stranded  bool
}

func (l *listing) add(r *v1.Reservation) {
	key := sharedTerms{r.Path, r.Class, r.Group, r.Tenant, r.GetEdge(), r.GetLinksKey(), strings.Join(r.Links, "\n"), r.Unconfirmed, r.Stranded}
	terms := l.shared[key]
	if terms == nil {
		if l.shared == nil {
			l.shared = map[sharedTerms]*sharedTerms{}
		}
		terms = new(key)
		l.shared[key] = terms
	}
	l.rows = append(l.rows, listed{strings.Clone(r.Id), strings.Clone(r.Owner), unit.TimeOf(r.ExpiresAt.AsTime()), r.Revision, terms, r.Kbps})
}

func (l *listing) sort() {
	slices.SortFunc(l.rows, func(a, b listed) int {
		if a.expires != b.expires {
			return cmp.Compare(a.expires, b.expires)
		}
		return cmp.Compare(a.id, b.id)
	})
}

// printJSON writes what printMessage would for one ListResponse that held them all.
func (l *listing) printJSON(out io.Writer, incomplete bool, eventCursor string) error {
	w := bufio.NewWriter(out)
	fmt.Fprint(w, "{\n  \"reservations\": [")
	separator := "\n    "
	var text bytes.Buffer
	for _, r := range l.rows {
		text.Reset()
		shown := &v1.Reservation{
			Id: r.id, Path: r.path, Links: strings.Split(r.links, "\n"), Kbps: r.kbps, ExpiresAt: timestamppb.New(r.expires.Std()),
			Unconfirmed: r.unconfirmed, Class: r.class, Group: r.group, Owner: r.owner, Stranded: r.stranded, Revision: r.revision, Tenant: r.tenant,
		}
		if r.edge != "" {
			shown.Edge = &r.edge
		}
		if r.linksKey != "" {
			shown.LinksKey = &r.linksKey
		}
		if err := indentMessage(&text, "    ", shown); err != nil {
			return err
		}
		fmt.Fprint(w, separator, &text)
		separator = ",\n    "
	}
	if len(l.rows) > 0 {
		fmt.Fprint(w, "\n  ")
	}
	unanswered, _ := json.Marshal(append([]string{}, l.unanswered...)) // Strings always encode.
	fmt.Fprintf(w, "],\n  \"nextPageToken\": \"\",\n  \"incomplete\": %t,\n  \"eventCursor\": %q,\n  \"unansweredEdges\": %s\n}\n", incomplete, eventCursor, unanswered)
	return w.Flush()
}

// listColumn is a column of a listing. It is left out if no reservation has anything in it.
type listColumn struct {
	heading string
	cell    func(listed) string
}

var listColumns = []listColumn{
	{"EDGE", func(r listed) string { return r.edge }},
	{"ID", func(r listed) string { return r.id }},
	{"RATE", func(r listed) string { return topology.FormatCapacity(unit.Kbps(r.kbps)) }},
	{"PATH", func(r listed) string { return cmp.Or(r.path, "-") }},
	{"LINKS", func(r listed) string { return strings.ReplaceAll(r.links, "\n", ",") }},
	{"TENANT", func(r listed) string { return r.tenant }},
	{"CLASS", func(r listed) string { return r.class }},
	{"GROUP", func(r listed) string { return r.group }},
	{"OWNER", func(r listed) string { return r.owner }},
}

func (l *listing) print(out io.Writer) error {
	w := bufio.NewWriter(out)
	if len(l.rows) == 0 {
		fmt.Fprintln(w, "No reservations.")
		return w.Flush()
	}
	widths := make([]int, len(listColumns))
	for i, c := range listColumns {
		for _, r := range l.rows {
			if cell := c.cell(r); cell != "" {
				widths[i] = max(widths[i], len(c.heading), utf8.RuneCountInString(printable(cell)))
			}
		}
	}
	line := func(cell func(listColumn) string, last string) {
		for i, c := range listColumns {
			if widths[i] > 0 {
				fmt.Fprintf(w, "%-*s  ", widths[i], cell(c))
			}
		}
		fmt.Fprintln(w, last)
	}
	line(func(c listColumn) string { return c.heading }, "EXPIRES")
	now := time.Now()
	for _, r := range l.rows {
		expires := momentFrom(now, r.expires.Std())
		if r.unconfirmed {
			expires += ", unconfirmed"
		}
		if r.stranded {
			expires += ", stranded"
		}
		line(func(c listColumn) string { return cmp.Or(printable(c.cell(r)), "-") }, expires)
	}
	return w.Flush()
}

func printReservation(w io.Writer, r *v1.Reservation) error {
	var one listing
	one.add(r)
	return one.print(w)
}
