package routing

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file is the form in which a cluster keeps its inventory. It has only what routing needs, since the plan has the rest.

type keptInventory struct {
	Sites    []keptSite    `pb:"1" since:"8"`
	Circuits []keptCircuit `pb:"2" since:"8"`
	Services []keptService `pb:"3" since:"8"`
}

type keptSite struct {
	ID   string `pb:"1" since:"8"`
	Edge bool   `pb:"2" since:"8"`
}

type keptCircuit struct {
	ID       string             `pb:"1" since:"8"`
	Capacity unit.Kbps          `pb:"2" since:"8"`
	Ends     [2]topology.SiteID `pb:"3" since:"8"`
	Metric   topology.Metric    `pb:"4" since:"8"`
	Ducts    []string           `pb:"5" since:"8"`
}

type keptService struct {
	ID       string            `pb:"1" since:"8"`
	Sites    []topology.SiteID `pb:"2" since:"8"`
	Outbound bool              `pb:"3" since:"8"`
	Lineup   unit.Kbps         `pb:"4" since:"8"`
}

// StoredTypes lists what a packed inventory holds.
func StoredTypes() []any { return []any{new(keptInventory)} }

// Load is Parse for a file.
func Load(path string) (*topology.Topology, error) {
	data, err := topology.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse checks the text of a topology or of an inventory. The second gives the topology of the whole network, with the inventory for a cluster to keep.
func Parse(name string, data []byte) (*topology.Topology, error) {
	t, inv, err := topology.ParseEither(name, data)
	if inv == nil {
		return t, err
	}
	return ToKeep(inv)
}

// ToKeep routes the whole network, and gives the topology its inventory.
func ToKeep(inv *topology.Inventory) (*topology.Topology, error) {
	routed, err := Route(inv, nil)
	if err != nil {
		return nil, err
	}
	routed.Topology.Inventory = pack(inv)
	return routed.Topology, nil
}

func pack(inv *topology.Inventory) plan.Inventory {
	var kept keptInventory
	for _, s := range inv.Sites {
		kept.Sites = append(kept.Sites, keptSite(s))
	}
	for _, c := range inv.Circuits {
		kept.Circuits = append(kept.Circuits, keptCircuit{c.ID, c.Capacity, c.Ends, c.Metric, c.Ducts})
	}
	for _, s := range inv.Services {
		kept.Services = append(kept.Services, keptService(s))
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(codec.Marshal(&kept)) // A bytes.Buffer does not fail.
	_ = w.Close()
	return packed.Bytes()
}

var errDamaged = errors.New("the cluster's inventory cannot be read; apply it again")

// Unpack returns a cluster's inventory, without its settings.
func Unpack(packed plan.Inventory) (*topology.Inventory, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, errDamaged
	}
	var kept keptInventory
	if data, err := io.ReadAll(io.LimitReader(r, topology.MaxFileBytes)); err != nil || codec.Unmarshal(data, &kept) != nil {
		return nil, errDamaged
	}
	inv := &topology.Inventory{}
	for _, s := range kept.Sites {
		if inv.Sites = append(inv.Sites, topology.Site(s)); s.Edge {
			inv.Base.Edges = append(inv.Base.Edges, topology.Edge{ID: s.ID})
		}
	}
	var named []topology.SiteID
	for _, c := range kept.Circuits {
		inv.Circuits = append(inv.Circuits, topology.Circuit{Link: topology.Link{ID: c.ID, Capacity: c.Capacity}, Ends: c.Ends, Metric: c.Metric, Ducts: c.Ducts})
		named = append(named, c.Ends[:]...)
	}
	for _, s := range kept.Services {
		inv.Services, named = append(inv.Services, topology.Service(s)), append(named, s.Sites...)
	}
	if slices.ContainsFunc(named, func(id topology.SiteID) bool { return id < 0 || int(id) >= len(inv.Sites) }) {
		return nil, errDamaged
	}
	return inv, nil
}
