package cli

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func newRouteCommand() *cobra.Command {
	var (
		down     []string
		capacity string
	)
	cmd := &cobra.Command{
		Use:   "route INVENTORY",
		Short: "Print the topology for an inventory of nodes, circuits and services, or for a GraphML map",
		Long: `Print a topology with a link for each direction of each circuit, and the shortest path for each service at
each edge. Every branch of an equal-cost split is charged in full. With --down it prints the network as routing
would reconverge, with the same links. An edge that a service can then no longer reach loses that path.
To follow real cuts, apply the inventory itself, and use 'headroom outage'.

In a GraphML map, such as the Topology Zoo's, every node is an edge, with a path to each other node.
INVENTORY may be - for standard input.`,
		Example: `  headroom route inventory.yaml > network.yaml
  headroom route inventory.yaml --down river | headroom apply --dry-run -
  headroom route Uninett2010.graphml --capacity 1Gbps`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			inv, err := loadInventory(cmd, args[0], capacity)
			if err != nil {
				return err
			}
			routed, err := routing.Route(inv, down)
			if err != nil {
				return err
			}
			for _, w := range routed.Warnings {
				cmd.PrintErrf("warning: %s\n", w)
			}
			if err := markRoutedAround(routed); err != nil {
				return err
			}
			var text bytes.Buffer
			if err := routed.Topology.Write(&text); err != nil {
				return err
			}
			if text.Len() > topology.MaxFileBytes {
				return fmt.Errorf("the topology would be larger than the limit of %d MiB; list fewer services, or shorten the ids", topology.MaxFileBytes>>20)
			}
			_, err = text.WriteTo(cmd.OutOrStdout())
			return err
		},
	}
	cmd.Flags().StringArrayVar(&down, "down", nil, "leave the circuit, duct or node `NAME` out of service; may be repeated, and may begin with circuit:, duct: or node:")
	cmd.Flags().StringVar(&capacity, "capacity", "", "the `RATE` of a GraphML map's circuits that state no speed")
	return cmd
}

// markRoutedAround labels the links that are down, so that status shows them, and apply asks before it puts them back.
func markRoutedAround(routed *routing.Result) error {
	for i := range routed.Topology.Links {
		l := &routed.Topology.Links[i]
		at, has := slices.BinarySearchFunc(l.Labels, placement.DownLabel, func(l plan.Label, key string) int { return strings.Compare(l.Key, key) })
		switch {
		case has || !routed.IsOut(unit.LinkID(i)):
		case len(l.Labels) == topology.MaxLabels:
			return fmt.Errorf("link %q has the limit of %d labels, and needs one more to say that it is down; take one from its circuit", l.ID, topology.MaxLabels)
		default:
			l.Labels = slices.Insert(slices.Clone(l.Labels), at, plan.Label{Key: placement.DownLabel, Value: "true"})
		}
	}
	return nil
}

func loadInventory(cmd *cobra.Command, path, capacity string) (*topology.Inventory, error) {
	name, data, err := readText(cmd, path)
	if err != nil {
		return nil, err
	}
	isMap := strings.HasSuffix(strings.ToLower(path), ".graphml") || bytes.HasPrefix(bytes.TrimLeft(data, "\uFEFF \t\r\n"), []byte("<"))
	var kbps unit.Kbps
	switch {
	case !isMap && capacity != "":
		return nil, usagef("--capacity is only for a GraphML map, since each circuit of an inventory has its own")
	case !isMap:
		return topology.ParseInventory(name, data)
	case capacity != "":
		if kbps, err = topology.ParseCapacity(capacity); err != nil {
			return nil, usagef("--capacity: %v", err)
		}
	}
	return routing.ParseGraphML(name, data, kbps)
}

// readText reads a file, or standard input for "-", and names it for messages.
func readText(cmd *cobra.Command, path string) (name string, data []byte, err error) {
	if path == "-" {
		data, err = topology.ReadLimited(cmd.InOrStdin())
		return "standard input", data, err
	}
	f, err := os.Open(path)
	if err != nil {
		return "", nil, err
	}
	defer f.Close()
	data, err = topology.ReadLimited(f)
	return path, data, err
}
