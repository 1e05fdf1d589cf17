package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"headroom/internal/config/topology"
)

// MaxEvents is the limit on the rows of events.csv.
const MaxEvents = 100_000

var eventColumns = []string{"at_ms", "action", "target", "amount"}

const (
	columnAction = iota + 1
	columnTarget
	columnAmount
)

// loadEvents reads an events file, which may be empty, and in any order.
func loadEvents(path string, topo *topology.Topology) ([]Event, error) {
	t, err := openTable(path, eventColumns[:columnAmount], eventColumns[columnAmount])
	if errors.Is(err, errNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer t.Close()

	type numbered struct {
		Event
		line int
	}
	var rows []numbered
	err = t.each(func() error {
		if len(rows) == MaxEvents {
			return fmt.Errorf("%s: there are more than %d events", path, MaxEvents)
		}
		e, err := readEvent(t, topo)
		rows = append(rows, numbered{e, t.line()})
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(rows, func(a, b numbered) int { return cmp.Compare(a.At, b.At) })
	var events []Event
	for _, row := range rows {
		events = append(events, row.Event)
	}
	if i, err := CheckEvents(topo, events); err != nil {
		return nil, t.problemAt(rows[i].line, "%v", err)
	}
	return events, nil
}

func readEvent(t *table, topo *topology.Topology) (e Event, err error) {
	if e.At, err = t.duration(columnAt, time.Millisecond); err != nil {
		return e, err
	}
	if e.At < 0 {
		return e, t.problem("at_ms %s is before the clock starts", t.field(columnAt))
	}
	if e.Action, err = ParseAction(t.field(columnAction)); err != nil {
		return e, t.problem("%v", err)
	}
	e.Target = t.field(columnTarget)
	if err := cmp.Or(e.resolve(topo), e.readAmount(t.field(columnAmount))); err != nil {
		return e, t.problem("%v", err)
	}
	return e, nil
}

// resolve finds the target's edges, and spells the target as the topology does.
func (e *Event) resolve(topo *topology.Topology) (err error) {
	if e.Action == Shift {
		if len(e.Target) > topology.MaxNameBytes || strings.ContainsFunc(e.Target, unicode.IsControl) {
			return fmt.Errorf("a label is one line of at most %d bytes", topology.MaxNameBytes)
		}
		return nil
	}
	if e.Action.OnLink() {
		e.Target, err = ResolveLink(topo, e.Target)
		return err
	}
	if e.Edges, err = Resolve(topo, e.Target); err != nil {
		return err
	}
	switch first := topo.Node(e.Edges[0]); {
	case strings.Contains(e.Target, ":"):
		e.Target = RegionPrefix + first.Region
	case strings.EqualFold(e.Target, first.ID):
		e.Target = first.ID
	default:
		e.Target = All
	}
	return nil
}

func (e *Event) readAmount(text string) (err error) {
	switch {
	case !e.Action.TakesAmount() && text != "":
		return fmt.Errorf("%s takes no amount", e.Action)
	case !e.Action.TakesAmount():
		return nil
	case text == "":
		return fmt.Errorf("%s needs a duration, such as 200ms, in a column named amount", e.Action)
	}
	if e.Amount, err = topology.ParseDuration(text); err == nil && e.Action == Slow && e.Amount <= 0 {
		return fmt.Errorf("%s cannot delay by %v", Slow, e.Amount)
	}
	return err
}

// CheckEvents finds the first of the sorted events that could not be carried out, and says why.
func CheckEvents(topo *topology.Topology, events []Event) (int, error) {
	down, copied := make([]bool, len(topo.Nodes())), make([]bool, len(topo.Nodes()))
	for i, e := range events {
		for _, edge := range e.Edges {
			switch id := topo.Node(edge).ID; {
			case e.Action.EndsProcess() || e.Action == Restart:
				down[edge] = e.Action != Restart
			case e.Action == Unfence && down[edge]:
				return i, fmt.Errorf("%s needs %s to be restarted first", e.Action, id)
			case e.Action == Copy:
				copied[edge] = true
			case (e.Action == Wipe || e.Action == Restore) && !down[edge]:
				return i, fmt.Errorf("%s needs %s to be killed, stopped or powered off first", e.Action, id)
			case e.Action == Restore && !copied[edge]:
				return i, fmt.Errorf("%s needs an earlier %s of %s", Restore, Copy, id)
			}
		}
	}
	return 0, nil
}
