package cli

import (
	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// complete offers the shell names from the plan in the cluster's folder.
func complete(dir *string, names func(*plan.Plan) []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
		folder, err := nodedir.OpenCluster(*dir)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return names(folder.Plan), cobra.ShellCompDirectiveNoFileComp
	}
}

func edgeNames(p *plan.Plan) (names []string) {
	for _, id := range p.Unretired() {
		names = append(names, p.Nodes[id].Name)
	}
	return names
}

func linkNames(p *plan.Plan) (names []string) {
	for _, l := range p.Links {
		if l.Capacity > 0 {
			names = append(names, l.Name)
		}
	}
	return names
}

func stewardNames(p *plan.Plan) (names []string) {
	for _, s := range p.Stewards {
		names = append(names, s.Name)
	}
	return names
}
