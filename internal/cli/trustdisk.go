package cli

import (
	"fmt"

	"headroom/internal/core/plan"
	"headroom/internal/host/loopback"
)

const howToChooseTrust = `Add 'trust_disk: true' if nobody snapshots, clones or restores the disks, as on most access nodes: a power loss then loses nothing and needs no command.
Otherwise add 'trust_disk: false': an old image of a disk then cannot overbook a link, but every power loss fences its edge's quota until you run 'headroom fence end'.`

// requireStatedTrust refuses to found a real cluster on a guess. Nothing on a machine shows whether
// its disk is ever put back, and either wrong guess does harm.
func requireStatedTrust(p *plan.Plan, file string) error {
	var unstated []string
	for _, n := range p.Nodes {
		if n.TrustDisk == plan.TrustUnset {
			unstated = append(unstated, n.Name)
		}
	}
	if len(unstated) == 0 || loopback.IsLocal(p) {
		return nil
	}
	return fmt.Errorf("nothing was founded, since %s does not state trust_disk for %s.\n%s", file, someOf(unstated), howToChooseTrust)
}

// trustHazards asks about disks that a change leaves untrusted only because its file says nothing of them.
func trustHazards(old, next *plan.Plan) (hazards []string) {
	var withdrawn, added []string
	anyTrusted := false
	for _, id := range next.Unretired() {
		n := &next.Nodes[id]
		switch {
		case n.State != plan.Active: // The file does not list it.
		case n.TrustDisk != plan.TrustUnset:
			anyTrusted = anyTrusted || n.TrustDisk == plan.TrustAlways
		case int(id) >= len(old.Nodes):
			added = append(added, n.Name)
		case old.Nodes[id].TrustDisk == plan.TrustAlways:
			withdrawn = append(withdrawn, n.Name)
		}
	}
	if len(withdrawn) > 0 {
		hazards = append(hazards, fmt.Sprintf("It leaves out trust_disk, and so stops trusting the disks of %s: a power loss would then fence an edge's quota. Add 'trust_disk: true' to keep the trust, or 'trust_disk: false' to end it.", someOf(withdrawn)))
	}
	if len(added) > 0 && anyTrusted {
		hazards = append(hazards, fmt.Sprintf("It trusts other disks, but does not state trust_disk for the new %s, whose disks are then not trusted.", someOf(added)))
	}
	return hazards
}
