package topology

import (
	"io"

	"go.yaml.in/yaml/v4"
)

// Write writes the topology as YAML that Parse reads back unchanged.
func (t *Topology) Write(w io.Writer) error {
	links := &yaml.Node{Kind: yaml.SequenceNode}
	for _, l := range t.Links {
		link := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
		setText(link, "id", l.ID)
		setText(link, "capacity", FormatCapacity(l.Capacity))
		links.Content = append(links.Content, link)
	}
	edges := &yaml.Node{Kind: yaml.SequenceNode}
	for _, e := range t.Edges {
		edges.Content = append(edges.Content, t.edgeNode(e))
	}
	root := &yaml.Node{Kind: yaml.MappingNode}
	setText(root, "max_ttl", FormatDuration(t.MaxTTL))
	setText(root, "lease", FormatDuration(t.Lease))
	set(root, "links", links)
	set(root, "edges", edges)

	encoder := yaml.NewEncoder(w)
	encoder.SetIndent(2)
	if err := encoder.Encode(root); err != nil {
		return err
	}
	return encoder.Close()
}

func (t *Topology) edgeNode(e Edge) *yaml.Node {
	paths := &yaml.Node{Kind: yaml.MappingNode}
	for _, p := range e.Paths {
		route := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
		for _, l := range p.Links {
			route.Content = append(route.Content, textNode(t.Links[l].ID))
		}
		set(paths, p.Name, route)
	}
	edge := &yaml.Node{Kind: yaml.MappingNode}
	setText(edge, "id", e.ID)
	setText(edge, "region", e.Region)
	setText(edge, "peer", e.Peer)
	setText(edge, "api", e.API)
	set(edge, "paths", paths)
	return edge
}

func textNode(s string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: s}
}

func set(mapping *yaml.Node, key string, value *yaml.Node) {
	mapping.Content = append(mapping.Content, textNode(key), value)
}

func setText(mapping *yaml.Node, key, value string) {
	if value != "" {
		set(mapping, key, textNode(value))
	}
}
