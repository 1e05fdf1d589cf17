package loopback

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// EdgesFile is in a cluster's folder while 'headroom up' runs it, so that other processes can find it.
const EdgesFile = "cluster.json"

// Edge is where clients reach one edge.
type Edge struct {
	ID         string `json:"id"`
	API        string `json:"api"` // a URL
	StandbyAPI string `json:"standbyApi,omitempty"`
	Region     string `json:"-"`
}

// Listing is what EdgesFile holds.
type Listing struct {
	Edges    []Edge `json:"edges"`
	Stewards []Edge `json:"stewards,omitempty"`
}

// ReadEdges lists the edges of the cluster that another process runs in dir, without regions.
func ReadEdges(dir string) ([]Edge, error) {
	path := filepath.Join(dir, EdgesFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var listing Listing
	if err := json.Unmarshal(text, &listing); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return listing.Edges, nil
}

// RunsIn reports whether 'headroom up' runs a cluster in dir, or was killed while it did.
func RunsIn(dir string) bool {
	_, err := ReadEdges(dir)
	return err == nil
}
