package topology

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"go.yaml.in/yaml/v4"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Write writes the topology as YAML that Parse reads back unchanged. If one link or edge is too large
// for Parse to take in YAML, it writes JSON, without the indents that would put it past the limit on size.
func (t *Topology) Write(w io.Writer) error {
	var text bytes.Buffer
	if err := errors.Join(encodeYAML(&text, t.settingsNode()), encodeList(&text, "links", t.Links, linkNode), encodeList(&text, "edges", t.Edges, t.edgeNode)); err != nil {
		return err
	}
	for p := range pieces(text.Bytes(), pieceBytes) {
		if marks(p.text) > MaxEntryValues {
			return t.writeJSON(w, "")
		}
	}
	_, err := text.WriteTo(w)
	return err
}

func encodeYAML(w io.Writer, root *yaml.Node) error {
	encoder := yaml.NewEncoder(w)
	encoder.SetIndent(2)
	return errors.Join(encoder.Encode(root), encoder.Close())
}

// encodeList writes a top-level key with its list. The library keeps 1.5 KB for each value until its document ends,
// so a few entries at a time are made a document, and only the first of those keeps its key.
func encodeList[T any](text *bytes.Buffer, key string, entries []T, nodeOf func(T) *yaml.Node) error {
	const entriesAtOnce = 4
	var document bytes.Buffer
	repeated := 0
	for some := range slices.Chunk(entries, entriesAtOnce) {
		root, list := &yaml.Node{Kind: yaml.MappingNode}, &yaml.Node{Kind: yaml.SequenceNode}
		for _, entry := range some {
			list.Content = append(list.Content, nodeOf(entry))
		}
		set(root, key, list)
		document.Reset()
		if err := encodeYAML(&document, root); err != nil {
			return err
		}
		text.Write(document.Bytes()[repeated:])
		repeated = len(key + ":\n")
	}
	return nil
}

// WriteJSON is Write in JSON.
func (t *Topology) WriteJSON(w io.Writer) error { return t.writeJSON(w, "  ") }

func (t *Topology) writeJSON(w io.Writer, indent string) error {
	root := plainValue(t.settingsNode()).(map[string]any)
	root["links"], root["edges"] = lazyList(t.Links, linkNode), lazyList(t.Edges, t.edgeNode)
	return encodeJSON(w, root, indent)
}

// lazyEntry makes its tree only while it is written.
type lazyEntry func() *yaml.Node

func (e lazyEntry) MarshalJSON() ([]byte, error) {
	var text bytes.Buffer
	err := encodeJSON(&text, plainValue(e()), "")
	return text.Bytes(), err
}

func lazyList[T any](entries []T, nodeOf func(T) *yaml.Node) []lazyEntry {
	list := make([]lazyEntry, len(entries))
	for i := range list {
		list[i] = func() *yaml.Node { return nodeOf(entries[i]) }
	}
	return list
}

func encodeJSON(w io.Writer, value any, indent string) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", indent)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func plainValue(n *yaml.Node) any {
	switch {
	case n.Kind == yaml.SequenceNode:
		list := make([]any, len(n.Content))
		for i, item := range n.Content {
			list[i] = plainValue(item)
		}
		return list
	case n.Kind == yaml.MappingNode:
		object := map[string]any{}
		for pair := range slices.Chunk(n.Content, 2) {
			object[pair[0].Value] = plainValue(pair[1])
		}
		return object
	case n.Tag == "!!bool":
		return n.Value == "true"
	}
	return n.Value
}

func linkNode(l Link) *yaml.Node {
	link := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
	setText(link, "id", l.ID)
	setText(link, "capacity", FormatCapacity(l.Capacity))
	setText(link, "was", l.Was)
	limits := &yaml.Node{Kind: yaml.MappingNode}
	for _, c := range l.UpTo {
		setText(limits, c.Name, FormatShare(c.UpTo))
	}
	setUnlessEmpty(link, "up_to", limits)
	setUnlessEmpty(link, "labels", labelsNode(l.Labels))
	return link
}

func (t *Topology) edgeNode(e Edge) *yaml.Node {
	edge := t.entryOf(e)
	set(edge, "paths", t.pathsNode(e))
	return edge
}

// settingsNode has all but the links and the edges.
func (t *Topology) settingsNode() *yaml.Node {
	stewards := &yaml.Node{Kind: yaml.SequenceNode}
	for _, s := range t.Stewards {
		machine := t.entryOf(s)
		machine.Style = yaml.FlowStyle
		stewards.Content = append(stewards.Content, machine)
	}
	root := &yaml.Node{Kind: yaml.MappingNode}
	setText(root, "max_ttl", FormatDuration(t.MaxTTL))
	setText(root, "lease", FormatDuration(t.Lease))
	if t.ShortTTL > 0 {
		setText(root, "short_ttl", FormatDuration(t.ShortTTL))
	}
	if t.Wait > 0 {
		setText(root, "wait", FormatDuration(t.Wait))
	}
	setTrust(root, "trust_disk", t.TrustDisk)
	setTrust(root, "trust_rtc", t.TrustRTC)
	setTrust(root, "trust_sync", t.TrustSync)
	setTrial(root, t.Trial.Everywhere)
	if t.CopySize > 0 {
		setText(root, "copy_size", FormatSize(t.CopySize))
	}
	setUnlessEmpty(root, "classes", t.classesNode())
	setText(root, "owner_limit", FormatLimit(t.OwnerLimit))
	setUnlessEmpty(root, "tenants", tenantsNode(t.Tenants))
	setUnlessEmpty(root, "stewards", stewards)
	return root
}

func (t *Topology) pathsNode(e Edge) *yaml.Node {
	paths := &yaml.Node{Kind: yaml.MappingNode}
	for _, p := range e.Paths {
		route := t.routeNode(p.Links)
		if len(p.Protect) > 0 {
			protected := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
			set(protected, "links", route)
			set(protected, "protect", t.routeNode(p.Protect))
			route = protected
		}
		set(paths, p.Name, route)
	}
	return paths
}

// entryOf writes all but the paths.
func (t *Topology) entryOf(e Edge) *yaml.Node {
	edge := &yaml.Node{Kind: yaml.MappingNode}
	setText(edge, "id", e.ID)
	setText(edge, "region", e.Region)
	setText(edge, "peer", e.Peer)
	setText(edge, "api", e.API)
	setTrust(edge, "trust_disk", e.TrustDisk)
	setTrust(edge, "trust_rtc", e.TrustRTC)
	setTrust(edge, "trust_sync", e.TrustSync)
	setTrial(edge, t.Trial.Names(e.ID))
	setText(edge, "steward", FormatPreference(e.Steward))
	setUnlessEmpty(edge, "labels", labelsNode(e.Labels))
	setUnlessEmpty(edge, "subscribers", textsNode(FormatPrefixes(e.Subscribers)))
	if e.Standby != nil {
		standby := t.entryOf(*e.Standby)
		standby.Style = yaml.FlowStyle
		set(edge, "standby", standby)
	}
	return edge
}

func (t *Topology) routeNode(links []unit.LinkID) *yaml.Node {
	route := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
	for _, l := range links {
		route.Content = append(route.Content, textNode(t.Links[l].ID))
	}
	return route
}

func (t *Topology) classesNode() *yaml.Node {
	list := &yaml.Node{Kind: yaml.SequenceNode}
	for _, c := range t.Classes {
		class := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
		setText(class, "id", c.Name)
		if c.UpTo != plan.Whole {
			setText(class, "up_to", FormatShare(c.UpTo))
		}
		setTrial(class, slices.Contains(t.Trial.Classes, c.Name))
		list.Content = append(list.Content, class)
	}
	return list
}

func tenantsNode(tenants []plan.Tenant) *yaml.Node {
	list := &yaml.Node{Kind: yaml.SequenceNode}
	for _, t := range tenants {
		tenant := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
		setText(tenant, "id", string(t.ID))
		setUnlessEmpty(tenant, "classes", textsNode(t.Classes))
		setUnlessEmpty(tenant, "paths", textsNode(t.Paths))
		setText(tenant, "edge_limit", FormatLimit(t.EdgeLimit))
		list.Content = append(list.Content, tenant)
	}
	return list
}

func textsNode(texts []string) *yaml.Node {
	list := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
	for _, text := range texts {
		list.Content = append(list.Content, textNode(text))
	}
	return list
}

// FormatLimit writes an owner's or a tenant's limit as a file has it. It is empty if there is none.
func FormatLimit(limit unit.Kbps) string {
	if limit == 0 {
		return ""
	}
	return FormatCapacity(limit)
}

func labelsNode(labels []plan.Label) *yaml.Node {
	mapping := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
	for _, l := range labels {
		set(mapping, l.Key, textNode(l.Value))
	}
	return mapping
}

// FormatTrust writes a setting of trust_disk, trust_rtc or trust_sync as a file has it. It is empty if the key is not set.
func FormatTrust(t plan.Trust) string {
	return map[plan.Trust]string{plan.TrustAlways: "true", plan.TrustNever: "false"}[t]
}

// FormatPreference writes a setting of steward as a file has it. It is empty if the key is not set.
func FormatPreference(p plan.Preference) string {
	return map[plan.Preference]string{plan.Prefer: "prefer", plan.Avoid: "avoid"}[p]
}

func setTrust(mapping *yaml.Node, key string, t plan.Trust) {
	if t != plan.TrustUnset {
		set(mapping, key, &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!bool", Value: FormatTrust(t)})
	}
}

func setUnlessEmpty(mapping *yaml.Node, key string, value *yaml.Node) {
	if len(value.Content) > 0 {
		set(mapping, key, value)
	}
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
