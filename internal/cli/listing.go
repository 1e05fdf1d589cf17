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

// listingPart is how many reservations are sorted together. A longer listing is printed in such parts as it arrives.
const listingPart = 100_000

// listing holds one part of the reservations until that can be sorted. It takes about 70 bytes for each beside its id
// and owner, because most of their terms are shared.
type listing struct {
	out    *bufio.Writer
	format listFormat
	rows   []listed
	shared map[sharedTerms]*sharedTerms
}

type listFormat interface {
	// part writes some rows, of which there is at least one.
	part(w *bufio.Writer, rows []listed) error
	// end takes all that is known of the listing but its reservations.
	end(w *bufio.Writer, rest *v1.ListResponse)
}

func newListing(out io.Writer, inJSON bool) *listing {
	l := &listing{out: bufio.NewWriterSize(out, 64<<10), format: new(listTable), shared: map[sharedTerms]*sharedTerms{}}
	if inJSON {
		l.format = new(listJSON)
	}
	return l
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

func (l *listing) add(r *v1.Reservation) error {
	key := sharedTerms{r.Path, r.Class, r.Group, r.Tenant, r.GetEdge(), r.GetLinksKey(), strings.Join(r.Links, "\n"), r.Unconfirmed, r.Stranded}
	terms := l.shared[key]
	if terms == nil {
		terms = new(key)
		l.shared[key] = terms
	}
	l.rows = append(l.rows, listed{strings.Clone(r.Id), strings.Clone(r.Owner), unit.TimeOf(r.ExpiresAt.AsTime()), r.Revision, terms, r.Kbps})
	if len(l.rows) < listingPart {
		return nil
	}
	return l.printPart()
}

func (l *listing) printPart() error {
	if len(l.rows) == 0 {
		return nil
	}
	slices.SortFunc(l.rows, func(a, b listed) int {
		if a.expires != b.expires {
			return cmp.Compare(a.expires, b.expires)
		}
		return cmp.Compare(a.id, b.id)
	})
	if err := l.format.part(l.out, l.rows); err != nil {
		return err
	}
	l.rows = l.rows[:0]
	clear(l.shared)
	return l.out.Flush()
}

func (l *listing) end(rest *v1.ListResponse) error {
	if err := l.printPart(); err != nil {
		return err
	}
	l.format.end(l.out, rest)
	return l.out.Flush()
}

// listJSON writes what printMessage would for one ListResponse that held all the parts.
type listJSON struct{ begun bool }

const listJSONStart = "{\n  \"reservations\": ["

func (j *listJSON) part(w *bufio.Writer, rows []listed) error {
	var text bytes.Buffer
	for _, r := range rows {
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
		before := ","
		if !j.begun {
			before, j.begun = listJSONStart, true
		}
		fmt.Fprintf(w, "%s\n    %s", before, text.Bytes())
	}
	return nil
}

func (j *listJSON) end(w *bufio.Writer, rest *v1.ListResponse) {
	before := listJSONStart
	if j.begun {
		before = "\n  "
	}
	unanswered, _ := json.Marshal(append([]string{}, rest.GetUnansweredEdges()...)) // Strings always encode.
	fmt.Fprintf(w, "%s],\n  \"nextPageToken\": \"\",\n  \"incomplete\": %t,\n  \"eventCursor\": %q,\n  \"unansweredEdges\": %s\n}\n", before, rest.GetIncomplete(), rest.GetEventCursor(), unanswered)
}

// listColumn is a column of a listing. It is left out if no reservation has anything in it.
type listColumn struct {
	heading string
	cell    func(listed) string
}

var listColumns = [...]listColumn{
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

// listTable widens its columns as the parts need. It repeats its headings only above a part that brings a new column.
type listTable struct {
	widths [len(listColumns)]int // A column that is left out has none.
	begun  bool
}

func (t *listTable) part(w *bufio.Writer, rows []listed) error {
	if added := t.widen(rows); added {
		t.line(w, func(c listColumn) string { return c.heading }, "EXPIRES")
	}
	t.begun = true
	now := time.Now()
	for _, r := range rows {
		expires := momentFrom(now, r.expires.Std())
		if r.unconfirmed {
			expires += ", unconfirmed"
		}
		if r.stranded {
			expires += ", stranded"
		}
		t.line(w, func(c listColumn) string { return cmp.Or(printable(c.cell(r)), "-") }, expires)
	}
	return nil
}

// widen reports whether the rows have added a column.
func (t *listTable) widen(rows []listed) (added bool) {
	for _, r := range rows {
		for i, c := range &listColumns {
			if cell := c.cell(r); cell != "" {
				added = added || t.widths[i] == 0
				t.widths[i] = max(t.widths[i], len(c.heading), utf8.RuneCountInString(printable(cell)))
			}
		}
	}
	return added
}

func (t *listTable) line(w *bufio.Writer, cell func(listColumn) string, last string) {
	line := w.AvailableBuffer()
	for i, c := range &listColumns {
		if t.widths[i] > 0 {
			text := cell(c)
			line = append(append(line, text...), strings.Repeat(" ", t.widths[i]+2-utf8.RuneCountInString(text))...)
		}
	}
	_, _ = w.Write(append(append(line, last...), '\n')) // Flush reports a failure.
}

func (t *listTable) end(w *bufio.Writer, _ *v1.ListResponse) {
	if !t.begun {
		fmt.Fprintln(w, "No reservations.")
	}
}

func printReservation(w io.Writer, r *v1.Reservation) error {
	one := newListing(w, false)
	return cmp.Or(one.add(r), one.end(nil))
}
