package topology

import _ "embed"

//go:embed builtin.yaml
var builtin []byte

// Builtin returns a small network to try things on: six edges in two regions, each with the paths
// iptv and call.
func Builtin() *Topology {
	t, err := Parse("builtin.yaml", builtin)
	if err != nil {
		panic(err) // A test parses the embedded file.
	}
	return t
}
