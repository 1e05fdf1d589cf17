package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

const (
	linkHolders = 20
	howItDrains = "To make room, renewals of the least important class are refused for as much as is needed. Nothing ends before its expiry, and the most important of several classes is always renewed."
)

func newLinkCommand() *cobra.Command {
	var (
		to  target
		all bool
	)
	cmd := &cobra.Command{
		Use:   "link ID",
		Short: "Show who holds a link's capacity, and when frozen quota comes back",
		Long: `Show which edges hold a link's capacity, as its steward sees it: frozen quota first, then the largest holders.
What is reserved is exact for a link with up to 64 holders that all answer, and otherwise up to 10 s old.

Quota is frozen while its edge does not answer, or is fenced because the edge may have forgotten
reservations. It returns when the edge reports, or when all that the edge could have admitted has expired.
That is at the time shown, or later if the steward was down meanwhile.`,
		Example: "  headroom link core-1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return query(cmd, &to, getLinkNow, &v1.GetLinkRequest{Id: args[0]},
				func(w io.Writer, link *v1.GetLinkResponse) error { return printLink(w, link, all) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, linkNames)
	to.register(cmd, nodedir.ClientFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&all, "all", false, "list every holder")
	return cmd
}

func printLinks(w io.Writer, links []*v1.Link) error {
	t := newTable(w, "LINK", "STEWARD", "CAPACITY", "RESERVED", "FROZEN", "SLACK", "POOL")
	for _, l := range links {
		t.row(l.Id, l.Steward, capacityInWords(l), partOf(l, l.ReservedKbps), partOf(l, l.FrozenKbps), partOf(l, l.SlackKbps), partOf(l, l.PoolKbps))
	}
	return t.end()
}

func capacityInWords(l *v1.Link) string {
	capacity := "removed"
	if l.CapacityKbps > 0 {
		capacity = topology.FormatCapacity(unit.Kbps(l.CapacityKbps))
	}
	if l.Unknown {
		capacity += ", an unknown amount to drain"
	} else if l.ExcessKbps > 0 {
		capacity += ", " + roundedRate(l.ExcessKbps) + " to drain"
	}
	if l.Down {
		capacity += ", DOWN"
	}
	return capacity
}

// partOf gives a bandwidth with its share of the link's capacity, which is above 100% while the link drains.
func partOf(l *v1.Link, kbps float64) string {
	if kbps == 0 || l.CapacityKbps == 0 {
		return roundedRate(kbps)
	}
	return fmt.Sprintf("%s (%.1f%%)", roundedRate(kbps), 100*kbps/l.CapacityKbps)
}

func printLink(w io.Writer, l *v1.GetLinkResponse, all bool) error {
	if err := printLinks(w, []*v1.Link{l.Link}); err != nil {
		return err
	}
	fmt.Fprintf(w, "\n%s%s\n", labelsInWords(l.Link.Labels), linkOutlook(l.Link))
	for _, limit := range l.Limits {
		fmt.Fprintf(w, "Class %s and those after it hold %s, and may hold %s.\n", limit.Class, partOf(l.Link, limit.ReservedKbps), partOf(l.Link, limit.LimitKbps))
		if excess := limit.ReservedKbps - limit.LimitKbps; excess > 0 {
			fmt.Fprintf(w, "They are rejected until %s has been freed. %s\n", roundedRate(excess), howItDrains)
		} else if slices.Contains(l.Link.DrainingClasses, limit.Class) {
			fmt.Fprintf(w, "That counts only what edges in touch report. With the rest of their quota they may hold more than the limit, so they are still draining.\n")
		}
	}
	if l.Link.RefusedKbps > 0 {
		fmt.Fprintf(w, "Requests for %s were refused in the last minute.\n", roundedRate(l.Link.RefusedKbps))
	}
	fmt.Fprintln(w)

	var frozen, others []*v1.Holder
	for _, h := range l.Holders {
		if h.Health == v1.Health_HEALTH_OK {
			others = append(others, h)
		} else {
			frozen = append(frozen, h)
		}
	}
	holders := slices.Concat(frozen, others)
	if !all {
		holders = holders[:min(len(holders), linkHolders)]
	}
	t := newTable(w, "HOLDER", "QUOTA", "RESERVED", "STATE", "RETURNS")
	for _, h := range holders {
		reserved := roundedRate(h.ReservedKbps)
		if h.Health != v1.Health_HEALTH_OK {
			reserved = "unknown"
		}
		quota := roundedRate(h.QuotaKbps)
		if h.Unknown {
			quota = "unknown"
		}
		returns := moment(h.ReturnsAt)
		if h.BriefReturnsAt != nil {
			returns = roundedRate(h.BriefKbps) + " at " + moment(h.BriefReturnsAt) + ", the rest at " + returns
		}
		t.row(h.Edge, quota, reserved, healthInWords[h.Health], returns)
	}
	err := t.end()
	if len(holders) < len(l.Holders) {
		fmt.Fprintf(w, "\nShowing %d of %d holders; --all shows the rest.\n", len(holders), len(l.Holders))
	}
	return err
}

// linkOutlook says why a request on the link might be rejected.
func linkOutlook(l *v1.Link) string {
	free := l.SlackKbps + l.PoolKbps
	var frozen string
	if l.FrozenKbps > 0 {
		frozen = roundedRate(l.FrozenKbps) + " is frozen, and no other edge can have it until it returns.\n"
	}
	switch {
	case l.Out:
		return frozen + "An outage covers it, which 'headroom outage list' shows. What is still reserved on it is stranded."
	case l.Down:
		return frozen + "It is down, and admits and extends nothing until 'headroom link-up " + topology.ShellWord(l.Id) + "'. What is reserved on it is stranded."
	case l.Unknown:
		return frozen + "Its steward was refounded, and does not know what some edges hold. Until it does, the link grants nothing, and may be above a lowered capacity.\n" +
			"Start those edges, and use 'headroom fence end' for any that is fenced or dead."
	case l.ExcessKbps > 0:
		return frozen + "Edges hold " + roundedRate(l.ExcessKbps) + " more than the capacity. New requests are rejected until it fits.\n" + howItDrains
	case len(l.FullClasses) > 0 && l.ReservedKbps < topology.PromisedFill*l.CapacityKbps:
		return frozen + roundedRate(free) + " is free, but class " + l.FullClasses[0] + " is at its limit, so it and later ones may be rejected."
	case free == 0 && l.FrozenKbps > 0:
		return frozen + "Nothing is free."
	case l.ReservedKbps >= topology.PromisedFill*l.CapacityKbps:
		return frozen + "Requests may be rejected because the link is full; " + roundedRate(free) + " is free."
	}
	return frozen + roundedRate(free) + " is free. If an edge rejects a smaller request here, 'headroom status EDGE' says why."
}
