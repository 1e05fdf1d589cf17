// Sample prints, as JSON, which nodes of a large cluster sample.py should run beside the edge whose folder it is given.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

type sample struct {
	APIs     map[string]string `json:"apis"`     // By node.
	Orderers []string          `json:"orderers"` // They are the members of the steward that orders changes.
	Stewards []string          `json:"stewards"` // All of their members run.
	Size     string            `json:"size"`
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give an edge's folder")
	}
	edge, err := nodedir.OpenNode(os.Args[1])
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(choose(edge.Plan, edge.ID))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func choose(p *plan.Plan, edge unit.NodeID) sample {
	home, _ := p.Home(edge)
	orderers := p.Stewards[plan.Arbiter].Seats
	running := slices.Concat([]unit.NodeID{edge}, p.Stewards[home].Seats)
	for _, steward := range p.Stewards {
		if slices.Contains(orderers, steward.Seats[0]) {
			running = append(running, steward.Seats...)
		}
	}
	s := sample{APIs: map[string]string{}, Size: fmt.Sprintf("%d links and %d stewards", len(p.Links), len(p.Stewards))}
	for _, id := range running {
		s.APIs[p.Nodes[id].Name] = p.Nodes[id].APIAddr
	}
	for _, id := range orderers {
		s.Orderers = append(s.Orderers, p.Nodes[id].Name)
	}
	for _, steward := range p.Stewards {
		if !slices.ContainsFunc(steward.Seats, func(id unit.NodeID) bool { return !slices.Contains(running, id) }) {
			s.Stewards = append(s.Stewards, steward.Name)
		}
	}
	return s
}
