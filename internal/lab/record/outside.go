package record

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

const maxEventsBytes = 16 << 20

// AttachEvents adds faults that were made from outside the run. Each line of the CSV is
// at,action,target or at,action,target,done: when the fault was begun and when it was known
// to be in force, as RFC 3339 or Unix seconds. Both are widened by the error of their clock.
func (h *Header) AttachEvents(in io.Reader, clockError time.Duration) error {
	limited := &io.LimitedReader{R: in, N: maxEventsBytes}
	lines := csv.NewReader(workload.Text(limited))
	lines.FieldsPerRecord, lines.Comment = -1, '#'
	var edges topology.Topology
	for _, e := range h.Network.Edges {
		edges.Edges = append(edges.Edges, topology.Edge{ID: e.Name, Region: e.Region})
	}
	for _, l := range h.Network.Links {
		edges.Links = append(edges.Links, topology.Link{ID: l.Name})
	}
	for {
		fields, err := lines.Read()
		switch {
		case limited.N == 0:
			return fmt.Errorf("the file is over %d MiB", maxEventsBytes>>20)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		for i := range fields {
			fields[i] = strings.TrimSpace(fields[i])
		}
		if strings.Join(fields, "") == "" || strings.EqualFold(fields[0], "at") {
			continue
		}
		ev, err := h.parseEvent(fields, &edges)
		if err != nil {
			line, _ := lines.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
		ev.At, ev.Done = ev.At-clockError, ev.End()+clockError
		h.Events = append(h.Events, ev)
	}
}

func (h *Header) parseEvent(fields []string, edges *topology.Topology) (ev Event, err error) {
	if len(fields) != 3 && len(fields) != 4 {
		return ev, errors.New("want at,action,target and perhaps done, with commas between them")
	}
	if ev.At, err = h.parseInstant(fields[0]); err != nil {
		return ev, err
	}
	if ev.Done = ev.At; len(fields) == 4 && fields[3] != "" {
		if ev.Done, err = h.parseInstant(fields[3]); err != nil {
			return ev, err
		}
	}
	ev.Target = fields[2]
	if ev.Action, err = workload.ParseAction(fields[1]); err != nil || ev.Action == Shift {
		return ev, err
	}
	if ev.Action.OnLink() {
		ev.Target, err = workload.ResolveLink(edges, ev.Target)
		return ev, err
	}
	for target := range strings.FieldsSeq(ev.Target) {
		some, err := workload.Resolve(edges, target)
		if err != nil {
			return ev, err
		}
		ev.Edges = append(ev.Edges, some...)
	}
	if len(ev.Edges) == 0 {
		return ev, errors.New("the target is missing")
	}
	return ev, nil
}

func (h *Header) parseInstant(text string) (time.Duration, error) {
	var since time.Duration
	if t, err := time.Parse(time.RFC3339, text); err == nil {
		since = t.Sub(h.Start.Std())
	} else if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		since = unit.Time(seconds * float64(time.Second)).Sub(h.Start)
	} else {
		return 0, fmt.Errorf("%.40q is neither an RFC 3339 time nor Unix seconds", text)
	}
	if since.Abs() > 2*MaxDuration {
		return 0, fmt.Errorf("%.40q is nowhere near the run, which started at %s", text, h.Start.Std().Format(time.RFC3339))
	}
	return since, nil
}
