package node

import (
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// InheritForfeits gives a steward that is about to be refounded on this node the forfeits that its old replicas knew of.
func (n *Node) InheritForfeits(id unit.StewardID, forfeits []lineage.LastRun) {
	if n.site.Bequests == nil {
		n.site.Bequests = map[unit.StewardID][]lineage.LastRun{}
	}
	n.site.Bequests[id] = forfeits
}
