package plan

import (
	"testing"

	"headroom/internal/core/unit"
)

func TestFallbacksShareTheEdgesEvenly(t *testing.T) {
	s := Steward{Founders: []unit.NodeID{7, 3, 9, 4, 1}}
	for leader, each := range map[unit.NodeID]int{9: 25, 2: 20} {
		served := map[unit.NodeID]int{}
		for edge := range unit.NodeID(100) {
			served[s.Fallback(edge, leader)]++
		}
		for fallback, n := range served {
			if fallback == leader || n != each {
				t.Errorf("with node %d leading, node %d serves %d edges; want %d", leader, fallback, n, each)
			}
		}
	}
}
