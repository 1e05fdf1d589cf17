package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// Action is what an event does to each node of its target.
type Action string

// The actions.
const (
	Kill     Action = "kill"      // end the process at once; it stays down until Restart
	Stop     Action = "stop"      // end the process cleanly; it stays down until Restart
	PowerOff Action = "power-off" // as Kill, and its next start is in a new boot of its machine
	Restart  Action = "restart"   // start it again, killing it first if it runs
	Pause    Action = "pause"     // freeze the process
	Resume   Action = "resume"    // let it run again
	Cut      Action = "cut"       // drop its traffic with all nodes outside the target; clients still reach it
	Heal     Action = "heal"      // end its Cut and its Slow
	Wipe     Action = "wipe"      // empty the disk of a node that is down; its next start is in a new boot
	Copy     Action = "copy"      // save a copy of its data, whether it is killed or running
	Restore  Action = "restore"   // as Wipe, and put the last Copy in place of its data
	Clock    Action = "clock"     // step its wall clock by Amount, which may be negative; simulator only
	Slow     Action = "slow"      // delay what it sends to other nodes by Amount, until Heal
	Impair   Action = "impair"    // make its disk fail every write, until Repair or Wipe; simulator only
	Repair   Action = "repair"    // end its Impair
	Unfence  Action = "unfence"   // end its fence and keep what it restored, as an operator would
	LinkDown Action = "link-down" // cut the fibre of the link that is the target
	LinkUp   Action = "link-up"   // mend it
	Shift    Action = "shift"     // does nothing: marks a change of demand, with a label as its target
)

// Actions lists every action.
var Actions = []Action{
	Kill, Stop, PowerOff, Restart, Pause, Resume, Cut, Heal, Wipe, Copy, Restore, Clock, Slow, Impair, Repair,
	Unfence, LinkDown, LinkUp, Shift,
}

// EndsProcess reports whether the action leaves its edges down until a Restart.
func (a Action) EndsProcess() bool { return a == Kill || a == Stop || a == PowerOff }

// OnlySimulated reports whether the action cannot be done to a real process.
func (a Action) OnlySimulated() bool { return a == Clock || a == Impair || a == Repair }

// OnLink reports whether the action's target is a link, and not edges.
func (a Action) OnLink() bool { return a == LinkDown || a == LinkUp }

// TakesAmount reports whether the action needs an Event.Amount.
func (a Action) TakesAmount() bool { return a == Clock || a == Slow }

// OnNetwork reports whether the action changes what passes between edges, and so concerns
// those outside its target too.
func (a Action) OnNetwork() bool { return a == Cut || a == Heal || a == Slow }

// Targets that are not the id of an edge.
const (
	All          = "all"
	RegionPrefix = "region:"
)

// Event is a fault, its repair, or a mark.
type Event struct {
	At     time.Duration
	Action Action
	Target string        // an edge, region:NAME or all; a link; or the label of a Shift
	Edges  []unit.NodeID // the target's edges, sorted; none for a link or a Shift
	Amount time.Duration // for Clock and Slow
}

// Among returns those of some edges that the event's target has.
func (e *Event) Among(edges []unit.NodeID) []unit.NodeID {
	return slices.DeleteFunc(slices.Clone(edges), func(id unit.NodeID) bool { return !slices.Contains(e.Edges, id) })
}

// repairs gives the action that undoes each lasting fault.
var repairs = map[Action]Action{Kill: Restart, Stop: Restart, PowerOff: Restart, Pause: Resume, Cut: Heal, Slow: Heal, Impair: Repair}

// EventsAndRepairs returns the events, then those that undo the faults still in force when the
// trace ends, so that every edge can be read back.
func (w *Workload) EventsAndRepairs() []Event {
	needed := make([][]Action, len(w.Topology.Nodes()))
	for _, ev := range w.Events {
		for _, e := range ev.Edges {
			needed[e] = slices.DeleteFunc(needed[e], func(a Action) bool {
				return a == ev.Action || a == repairs[ev.Action] || a == Resume && (ev.Action.EndsProcess() || ev.Action == Restart)
			})
			if repair, ok := repairs[ev.Action]; ok {
				needed[e] = append(needed[e], repair)
			}
		}
	}
	all := slices.Clone(w.Events)
	for e, actions := range needed {
		for _, action := range actions {
			all = append(all, Event{At: w.Duration, Action: action, Target: w.Topology.Node(unit.NodeID(e)).ID, Edges: []unit.NodeID{unit.NodeID(e)}})
		}
	}
	return all
}

// CutsFibre reports whether the workload takes a link down.
func (w *Workload) CutsFibre() bool {
	return slices.ContainsFunc(w.Events, func(e Event) bool { return e.Action == LinkDown })
}

var actionSpelling = strings.NewReplacer(" ", "-", "_", "-")

// ParseAction reads the name of an action, in any letter case, and with a space or underscore for its hyphen.
func ParseAction(s string) (Action, error) {
	if a := Action(actionSpelling.Replace(strings.ToLower(s))); slices.Contains(Actions, a) {
		return a, nil
	}
	return "", fmt.Errorf("unknown action %.40q; the actions are %s", s, strings.Trim(fmt.Sprint(Actions), "[]"))
}

// Resolve returns the edges and steward machines of a target: an id, region:NAME or all. Letter case is ignored,
// unless two regions differ only by it.
func Resolve(t *topology.Topology, target string) ([]unit.NodeID, error) {
	matching := func(match func(topology.Edge) bool) (edges []unit.NodeID) {
		for i, e := range t.Nodes() {
			if match(e) {
				edges = append(edges, unit.NodeID(i))
			}
		}
		return edges
	}
	if n := len(RegionPrefix); len(target) >= n && strings.EqualFold(target[:n], RegionPrefix) {
		regions, name := t.Regions(), strings.TrimSpace(target[n:])
		i, ok := newIndex(regions).find(name)
		if !ok {
			return nil, fmt.Errorf("no edge is in region %.70q", name)
		}
		return matching(func(e topology.Edge) bool { return e.Region == regions[i] }), nil
	}
	if edges := matching(func(e topology.Edge) bool { return names(target, e.ID) }); edges != nil {
		return edges, nil
	}
	if strings.EqualFold(target, All) {
		return matching(func(topology.Edge) bool { return true }), nil
	}
	return nil, fmt.Errorf("unknown target %.70q; give the id of an edge or a steward machine, %sNAME or %s", target, RegionPrefix, All)
}

// names reports whether a target is a node's id, with or without the prefix that other commands take.
func names(target, id string) bool {
	return strings.EqualFold(target, id) || strings.EqualFold(target, topology.EdgePrefix+id)
}

// ResolveLink returns a link's id as the topology spells it. Letter case is ignored, unless two
// links differ only by it.
func ResolveLink(t *topology.Topology, target string) (string, error) {
	ids := make([]string, len(t.Links))
	for i, l := range t.Links {
		ids[i] = l.ID
	}
	i, ok := newIndex(ids).find(target)
	if !ok {
		return "", fmt.Errorf("link %.70q is not in the topology", target)
	}
	return ids[i], nil
}
