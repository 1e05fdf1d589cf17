package placement

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Verb is what a step does to its subject.
type Verb string

// The verbs.
const (
	Add    Verb = "add"
	Remove Verb = "remove"
	Alter  Verb = "change"
)

// Step is one difference between two plans.
type Step struct {
	Verb   Verb   `json:"verb"`
	Kind   string `json:"kind"` // setting, link, edge, standby, steward machine, path, outage, steward, tenant, token, ca or fence
	Name   string `json:"name"` // a path's is EDGE/PATH
	Detail string `json:"detail,omitempty"`
}

func (s Step) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%-6s %s %s: %s", s.Verb, s.Kind, s.Name, s.Detail), ": ")
}

// Diff is what an operator sees before a change.
type Diff []Step

// String gives one step a line, each ending in a newline.
func (d Diff) String() string {
	var b strings.Builder
	for _, s := range d {
		fmt.Fprintln(&b, s)
	}
	return b.String()
}

func shortTTLText(p *plan.Plan) string {
	if p.ShortTTL == 0 {
		return ""
	}
	return topology.FormatDuration(p.ShortTTL)
}

// Compare lists how a later version of a plan differs from old. It leaves out peers and backups,
// but for a node's first backup outside its region, which is worth a change by itself.
func Compare(old, next *plan.Plan) Diff {
	var d Diff
	d.outages(old, next)
	d.altered("setting", "max_ttl", "", topology.FormatDuration(old.MaxTTL), topology.FormatDuration(next.MaxTTL))
	d.altered("setting", "lease", "", topology.FormatDuration(old.Lease), topology.FormatDuration(next.Lease))
	d.altered("setting", "short_ttl", "", shortTTLText(old), shortTTLText(next))
	d.altered("setting", "wait", "", topology.FormatDuration(old.Wait), topology.FormatDuration(next.Wait))
	d.altered("setting", "copy_size", "", topology.FormatSize(old.CopySize()), topology.FormatSize(next.CopySize()))
	d.altered("setting", "classes", "", classesText(old.Classes), classesText(next.Classes))
	d.altered("setting", "owner_limit", "", topology.FormatLimit(old.OwnerLimit), topology.FormatLimit(next.OwnerLimit))
	d.altered("setting", "feature version", "", fmt.Sprint(old.Features), fmt.Sprint(next.Features))
	if next.ReachEnds != 0 && next.ReachEnds != old.ReachEnds {
		d.add(Alter, "setting", "earlier max_ttl", "lapses at "+next.ReachEnds.Std().UTC().Format(time.RFC3339))
	}
	d.trial(old.Trial, next.Trial)
	d.tenants(old, next)
	d.tokens(old.Tokens, next.Tokens)
	d.keys(old, next)
	for id, l := range next.Links {
		d.link(at(old.Links, id), l)
	}
	for id, n := range next.Nodes {
		d.node(old, next, at(old.Nodes, id), n)
	}
	for id, was := range old.Nodes {
		if is := next.Nodes[id]; was.State == plan.Active && is.State == plan.Active && !hasBackupOutside(old, was) && hasBackupOutside(next, is) {
			d.add(Alter, is.Kind(), is.Name, "its log gets a backup in another region")
		}
	}
	for id, s := range next.Stewards {
		founders := joined(s.Founders, func(id unit.NodeID) string { return next.Nodes[id].Name })
		if id >= len(old.Stewards) {
			d.add(Add, "steward", s.Name, "on "+founders)
		} else if s.Generation != old.Stewards[id].Generation {
			d.add(Alter, "steward", s.Name, "refounded on "+founders)
		}
	}
	d.inventory(old, next)
	return d
}

func (d *Diff) add(verb Verb, kind, name, detail string) {
	*d = append(*d, Step{Verb: verb, Kind: kind, Name: name, Detail: detail})
}

func (d *Diff) altered(kind, name, what, was, is string) {
	if was != is {
		d.add(Alter, kind, name, strings.TrimSpace(what+" "+cmp.Or(was, "none"))+" -> "+cmp.Or(is, "none"))
	}
}

func (d *Diff) link(was, is plan.Link) {
	stays := was.Capacity > 0 && sameLink(was, is)
	if was.Capacity > 0 && !stays {
		d.add(Remove, "link", was.Name, "its reservations run to their end")
	}
	if is.Capacity > 0 && !stays {
		d.add(Add, "link", is.Name, topology.FormatCapacity(is.Capacity))
	}
	if !stays {
		return
	}
	if was.Name != is.Name {
		d.add(Alter, "link", is.Name, "renamed from "+was.Name+", with its reservations and quota")
	}
	d.altered("link", is.Name, "capacity", topology.FormatCapacity(was.Capacity), topology.FormatCapacity(is.Capacity))
	d.altered("link", is.Name, "up_to", classesText(was.UpTo), classesText(is.UpTo))
	d.altered("link", is.Name, "labels", labelsText(was.Labels), labelsText(is.Labels))
}

func (d *Diff) tokens(was, is []plan.Token) {
	for _, t := range is {
		switch {
		case slices.Contains(was, t):
		case t.Role == plan.RoleNone:
			d.add(Remove, "token", t.Name, "")
		case t.Tenant != unit.DefaultTenant:
			d.add(Add, "token", t.Name, fmt.Sprintf("role %s, tenant %s", t.Role, t.Tenant))
		default:
			d.add(Add, "token", t.Name, "role "+t.Role.String())
		}
	}
	for _, t := range was {
		if !slices.ContainsFunc(is, func(kept plan.Token) bool { return kept.Name == t.Name }) {
			d.add(Remove, "token", t.Name, "")
		}
	}
}

func classesText(classes []plan.Class) string {
	return joined(classes, func(c plan.Class) string { return c.Name + " " + topology.FormatShare(c.UpTo) })
}

func labelsText(labels []plan.Label) string {
	return joined(labels, func(l plan.Label) string { return fmt.Sprintf("%s=%q", l.Key, l.Value) })
}

func (d *Diff) node(old, next *plan.Plan, was, is plan.Node) {
	kind, leaving := is.Kind(), "admits nothing more, and drains until it is retired"
	place := "in region " + is.Region
	switch {
	case is.StewardMachine:
		leaving = "hands over its stewards, and can then be retired"
	case is.IsStandby():
		edge := next.Nodes[*is.StandbyOf].Name
		place, leaving = "for "+edge, "leaves the lead to "+edge+", and can then be retired"
	}
	switch {
	case was.Name == "":
		d.add(Add, kind, is.Name, place)
		was.Region, was.PeerAddr, was.APIAddr = is.Region, is.PeerAddr, is.APIAddr
		was.TrustDisk, was.TrustRTC, was.TrustSync, was.Steward, was.Labels = is.TrustDisk, is.TrustRTC, is.TrustSync, is.Steward, is.Labels
	case was.State == is.State:
	case is.State == plan.Active:
		d.add(Add, kind, is.Name, "stops draining")
	case is.State == plan.Draining:
		d.add(Remove, kind, is.Name, leaving)
		d.trust(was, is)
		return
	default:
		d.add(Remove, kind, is.Name, "retired")
		return
	}
	d.altered(kind, is.Name, "region", was.Region, is.Region)
	d.altered(kind, is.Name, "peer address", was.PeerAddr, is.PeerAddr)
	d.altered(kind, is.Name, "api address", was.APIAddr, is.APIAddr)
	d.trust(was, is)
	d.altered(kind, is.Name, "steward", topology.FormatPreference(was.Steward), topology.FormatPreference(is.Steward))
	d.altered(kind, is.Name, "labels", labelsText(was.Labels), labelsText(is.Labels))
	d.subscribers(was, is)

	route := func(p *plan.Plan, path plan.Path) string {
		name := func(id unit.LinkID) string { return p.Links[id].Name }
		if len(path.Protect) == 0 {
			return joined(path.Links, name)
		}
		return joined(path.Links, name) + " (protected by " + joined(path.Protect, name) + ")"
	}
	for _, path := range was.Paths {
		if _, stays := plan.FindPath(is.Paths, path.Name); !stays {
			d.add(Remove, "path", is.Name+"/"+path.Name, "")
		}
	}
	for _, path := range is.Paths {
		if i, had := plan.FindPath(was.Paths, path.Name); !had {
			d.add(Add, "path", is.Name+"/"+path.Name, route(next, path))
		} else if !slices.Equal(was.Paths[i].Links, path.Links) || !slices.Equal(was.Paths[i].Protect, path.Protect) {
			d.add(Alter, "path", is.Name+"/"+path.Name, route(old, was.Paths[i])+" -> "+route(next, path))
		}
	}
}

func (d *Diff) subscribers(was, is plan.Node) {
	if gone := prefixesOnlyIn(was.Subscribers, is.Subscribers); gone != nil {
		d.add(Alter, is.Kind(), is.Name, "loses the subscribers "+SomeOf(gone))
	}
	if come := prefixesOnlyIn(is.Subscribers, was.Subscribers); come != nil {
		d.add(Alter, is.Kind(), is.Name, "gains the subscribers "+SomeOf(come))
	}
}

func prefixesOnlyIn(these, others plan.Prefixes) (texts []string) {
	sorted := slices.Collect(others.All())
	for p := range these.All() {
		if _, both := slices.BinarySearchFunc(sorted, p, netip.Prefix.Compare); !both {
			texts = append(texts, p.String())
		}
	}
	return texts
}

func (d *Diff) trust(was, is plan.Node) {
	d.altered(is.Kind(), is.Name, "trust_disk", topology.FormatTrust(was.TrustDisk), topology.FormatTrust(is.TrustDisk))
	d.altered(is.Kind(), is.Name, "trust_rtc", topology.FormatTrust(stated(was.TrustRTC)), topology.FormatTrust(stated(is.TrustRTC)))
	d.altered(is.Kind(), is.Name, "trust_sync", topology.FormatTrust(stated(was.TrustSync)), topology.FormatTrust(stated(is.TrustSync)))
}

// at returns the zero value for what the older plan does not have yet.
func at[T any](list []T, i int) (v T) {
	if i < len(list) {
		return list[i]
	}
	return v
}

func joined[ID any](ids []ID, name func(ID) string) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = name(id)
	}
	return strings.Join(names, ", ")
}

// SomeOf lists the first few names.
func SomeOf(names []string) string { return topology.SomeOf(names) }
