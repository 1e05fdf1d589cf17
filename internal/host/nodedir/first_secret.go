package nodedir

import (
	"crypto/rand"
	"encoding/json"
	"path/filepath"

	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

// This file gives a new cluster's steward machines one secret, so that they can check an edge's word before they have any books.

const secretFile = "secret.json"

type firstSecret struct {
	versioned
	Secret proof.Secret `json:"secret"`
}

func (c *Cluster) giveFirstSecret() error {
	if !c.Plan.WantsProof() {
		return nil
	}
	given := firstSecret{versioned: current()}
	_, _ = rand.Read(given.Secret[:]) // It never fails.
	return EachNode(c.Plan.Hosts(), func(id unit.NodeID) error { return save(c.NodeDir(id), file{secretFile, private, jsonOf(given)}) })
}

// FirstSecret is zero unless the folder is that of a steward machine, and init has made it.
func (n *Node) FirstSecret() (proof.Secret, error) {
	var given firstSecret
	err := load(filepath.Join(n.Dir, secretFile), json.Unmarshal, &given)
	return given.Secret, unlessMissing(err)
}
