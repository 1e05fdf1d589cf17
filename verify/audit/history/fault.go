package history

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// FaultKind says what was done, as far as a verdict needs to know.
type FaultKind string

// The kinds of fault.
const (
	Crash    FaultKind = "crash"     // ended, and started again so that it must continue
	DiskLoss FaultKind = "disk-loss" // the same, so that it must break
	Pause    FaultKind = "pause"
	Cut      FaultKind = "cut"     // both ways, from all other edges
	Degrade  FaultKind = "degrade" // anything else: a lossy or one-way network, a bad disk or clock
	Shift    FaultKind = "shift"   // no fault: demand moved

	StaleMajority FaultKind = "stale-majority" // the only voters of Link's steward in reach of each other lack commits
	BareMajority  FaultKind = "bare-majority"  // no fault: just enough members of Link's steward ran
	Lowered       FaultKind = "lowered"        // Link had only Capacity, or else the class Ordinary only UpTo of every link
	Replanned     FaultKind = "replanned"      // the topology became Plan; any Edges were retired
	FenceEnded    FaultKind = "fence-ended"    // the traffic of all that Edges had lost with a disk stopped at Start
	GaveUp        FaultKind = "gave-up"        // Edges were told to do without the backups that were silent
	Forked        FaultKind = "forked"         // the original of a cloned edge ran on, unheard
	LinkDown      FaultKind = "link-down"      // Link was declared cut
	Refounded     FaultKind = "refounded"      // Link's steward was founded again
	GatewayDown   FaultKind = "gateway-down"   // Gateway was killed or paused
)

// The labels that a verdict reads. Any other only names its fault.
const (
	Kill       = "kill"            // a Crash of the process alone, in the same boot
	Stop       = "stop"            // a Crash that is a clean stop; so is any label that begins with this
	Reboot     = "reboot"          // a DiskLoss in which the disk, though doubted, has lost nothing
	Corrupt    = "corrupt"         // a DiskLoss that may have harmed no record of the edge's own, or one that it can repair
	KeepLatest = "keep the latest" // a FenceEnded that ends only the fence of each edge's last start
	Mute       = "mute"            // a Degrade in which a node hears the others, and nobody hears it
	Slow       = "slow"            // a Degrade that delays what its edges send
)

// Fault took hold between Start and Began, and its repair between Ending and Ended.
type Fault struct {
	Kind                        FaultKind
	Label                       string
	Edges, Machines             []string
	Half                        string // one node of a pair. Its edge is not among Edges, and so is excused nothing.
	Start, Began, Ending, Ended time.Duration

	Link, Gateway  string
	Capacity, UpTo Kbps
	Plan           *Network
	Announced      time.Duration // The cluster knew from then on that Plan would send Link more traffic.
}

func (f Fault) String() string {
	target := cmp.Or(strings.Join(f.Nodes(), "+"), f.Half, f.Link, f.Gateway, "the network")
	if len(f.Nodes()) > 3 {
		target = fmt.Sprint(len(f.Nodes()), " nodes")
	}
	return fmt.Sprintf("%s of %s at %.2f..%.2f", f.Label, target, f.Began.Seconds(), f.Ending.Seconds())
}

// Nodes are the fault's edges and steward machines.
func (f Fault) Nodes() []string { return slices.Concat(f.Edges, f.Machines) }

// Hits reports whether the fault was done to the node.
func (f Fault) Hits(node string) bool {
	return slices.Contains(f.Edges, node) || slices.Contains(f.Machines, node)
}

// Kills reports whether the fault ended its edges' processes.
func (f Fault) Kills() bool { return f.Kind == Crash || f.Kind == DiskLoss }

// Stops reports whether the fault's edges stopped cleanly.
func (f Fault) Stops() bool { return f.Kind == Crash && strings.HasPrefix(f.Label, Stop) }

// EndsFence reports whether an operator ended the fences of the fault's edges.
func (f Fault) EndsFence() bool { return f.Kind == FenceEnded }

// Silences reports whether nobody else could hear the fault's edges.
func (f Fault) Silences() bool { return f.Kills() || f.Kind == Pause || f.Kind == Cut }

// Overlaps reports whether the fault may have been in force at some time from one to the other.
func (f Fault) Overlaps(from, to time.Duration) bool { return f.Start <= to && from <= f.Ended }

// ReadFaults adds faults that were made by other means. Each line has a kind, a label, a target
// as in Network.Members, and the fault's four times in Unix seconds.
func (r *Record) ReadFaults(from io.Reader) error {
	lines := bufio.NewScanner(from)
	for n := 1; lines.Scan(); n++ {
		if strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		var f Fault
		var target string
		var unix [4]float64
		if _, err := fmt.Sscan(lines.Text(), &f.Kind, &f.Label, &target, &unix[0], &unix[1], &unix[2], &unix[3]); err != nil {
			return fmt.Errorf("line %d: want KIND LABEL TARGET and four times: %w", n, err)
		}
		f.Edges = r.Network.Members(target)
		switch _, isLink := r.Network.Links[target]; {
		case f.Kind == LinkDown && isLink:
			f.Link = target
		case !f.Silences() && f.Kind != Degrade && f.Kind != GaveUp && !f.EndsFence():
			return fmt.Errorf("line %d: unknown kind %q", n, f.Kind)
		case len(f.Edges) == 0:
			return fmt.Errorf("line %d: unknown target %q", n, target)
		}
		if !slices.IsSorted(unix[:]) {
			return fmt.Errorf("line %d: the times are out of order", n)
		}
		for i, at := range []*time.Duration{&f.Start, &f.Began, &f.Ending, &f.Ended} {
			*at = time.UnixMicro(int64(unix[i] * 1e6)).Sub(r.Start)
		}
		r.Faults = append(r.Faults, f)
	}
	return lines.Err()
}
