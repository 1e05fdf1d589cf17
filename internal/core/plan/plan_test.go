package plan

import (
	"testing"

	"headroom/internal/core/unit"
)

func TestUshersShareTheEdgesEvenly(t *testing.T) {
	s := Steward{Founders: []unit.NodeID{7, 3, 9, 4, 1}}
	for leader, each := range map[unit.NodeID]int{9: 25, 2: 20} {
		served := map[unit.NodeID]int{}
		for edge := range unit.NodeID(100) {
			served[s.Usher(edge, leader)]++
		}
		for usher, n := range served {
			if usher == leader || n != each {
				t.Errorf("with node %d leading, node %d serves %d edges; want %d", leader, usher, n, each)
			}
		}
	}
}
