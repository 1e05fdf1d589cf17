package cli

import (
	"fmt"
	"io"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// ordinaryMiB is the memory that the manual gives every node.
const ordinaryMiB = 64

func (s *checkSummary) printStewards(out io.Writer) {
	switch {
	case s.Stewards == 0 && s.Advised > 0:
		fmt.Fprintf(out, "Past %d edges, an edge that leads a steward answers too slowly. List %d machines of four cores under 'stewards'.\n", topology.MostEdgesHosting, s.Advised)
	case s.Stewards < s.Advised:
		fmt.Fprintf(out, "Steward machines: %d. At %.0f reserves a second, this network needs %d of four cores.\n", s.Stewards, s.Rate, s.Advised)
	case s.Stewards > 0:
		fmt.Fprintf(out, "Steward machines: %d.\n", s.Stewards)
	}
	fmt.Fprint(out, s.spread)
	if s.Memory > ordinaryMiB {
		fmt.Fprintf(out, "%s needs about %d MiB before it holds any reservation, which is the most of any node.\n", s.Neediest, s.Memory)
	}
}

// changeAdvice returns a line about the memory that a large change takes, or nothing if an ordinary node has room for it.
func changeAdvice(needs placement.Needs) string {
	if placement.MiB(needs.EdgeChange+plan.ProgramMemory) <= ordinaryMiB {
		return ""
	}
	return fmt.Sprintf("A change that reroutes much of this network briefly takes about %d MiB more at each edge, and %d MiB more at the nodes that order changes.\n",
		placement.MiB(needs.EdgeChange), placement.MiB(needs.ArbiterChange))
}

// spreadAdvice returns a line about the one fault that can stop a steward, or nothing.
func spreadAdvice(t *topology.Topology) string {
	if len(t.Stewards) == 0 {
		if len(t.Regions()) == 2 {
			return "With two regions, the blackout of one can stop a steward. With three or more it cannot.\n"
		}
		return ""
	}
	if len(t.Stewards) < 3 {
		return "With fewer than three steward machines, the loss of one stops every refill of the edges' quota.\n"
	}
	inRegion := map[string]int{}
	for _, machine := range t.Stewards {
		inRegion[machine.Region]++
	}
	if _, spread := plan.SizeIn(inRegion); !spread && len(t.Regions()) > 1 {
		return "The blackout of one region can stop a steward. Spread the steward machines evenly over three regions or more.\n"
	}
	return ""
}
