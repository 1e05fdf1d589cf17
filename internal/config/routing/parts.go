package routing

import (
	"fmt"
	"slices"

	"headroom/internal/config/topology"
)

// The beginnings of the full names of what can be out of service.
const (
	NodePrefix    = "node:"
	CircuitPrefix = "circuit:"
	DuctPrefix    = "duct:"
)

// Parts is an inventory's nodes, circuits and ducts, by full name.
type Parts map[string]part

type part struct{ sites, circuits []int }

// PartsOf lists all that can be out of service.
func PartsOf(inv *topology.Inventory) Parts {
	parts := make(Parts, len(inv.Sites)+len(inv.Circuits))
	for i, s := range inv.Sites {
		parts[NodePrefix+s.ID] = part{sites: []int{i}}
	}
	for i, c := range inv.Circuits {
		parts[CircuitPrefix+c.ID] = part{circuits: []int{i}}
		for _, duct := range c.Ducts {
			parts[DuctPrefix+duct] = part{circuits: append(parts[DuctPrefix+duct].circuits, i)}
		}
	}
	return parts
}

// Has reports whether something has this full name.
func (p Parts) Has(full string) bool {
	_, has := p[full]
	return has
}

// Meanings lists the full names that a name could stand for, in any inventory.
func Meanings(name string) []string {
	return []string{name, NodePrefix + name, CircuitPrefix + name, DuctPrefix + name}
}

// FullName says what an operator means by a name.
func (p Parts) FullName(name string) (string, error) {
	switch meanings := slices.DeleteFunc(Meanings(name), func(full string) bool { return !p.Has(full) }); {
	case len(meanings) == 0:
		return "", fmt.Errorf("no circuit, duct or node is named %.140q; letter case matters", name)
	case len(meanings) > 1 && meanings[0] != name:
		return "", fmt.Errorf("%q names more than one thing; say which is down by giving one of %q", name, meanings)
	default:
		return meanings[0], nil
	}
}

// CircuitNameOf returns the full name of the circuit that a link is one direction of.
func CircuitNameOf(inv *topology.Inventory, link string) (string, error) {
	for _, c := range inv.Circuits {
		if link == LinkName(c.ID, inv.Sites[c.Ends[0]]) || link == LinkName(c.ID, inv.Sites[c.Ends[1]]) {
			return CircuitPrefix + c.ID, nil
		}
	}
	return "", fmt.Errorf("no circuit has the link %.140q", link)
}

// outage says which sites and circuits carry nothing.
type outage struct{ sites, circuits []bool }

func outOfService(inv *topology.Inventory, down []string) (outage, error) {
	cut, parts := outage{make([]bool, len(inv.Sites)), make([]bool, len(inv.Circuits))}, PartsOf(inv)
	for _, name := range down {
		full, err := parts.FullName(name)
		if err != nil {
			return cut, err
		}
		for _, i := range parts[full].sites {
			cut.sites[i] = true
		}
		for _, i := range parts[full].circuits {
			cut.circuits[i] = true
		}
	}
	for i, c := range inv.Circuits {
		cut.circuits[i] = cut.circuits[i] || cut.sites[c.Ends[0]] || cut.sites[c.Ends[1]]
	}
	return cut, nil
}
