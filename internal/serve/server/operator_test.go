package server

import "headroom/internal/core/unit"

// SuggestAddresses completes the stub as a node for operators. The stub has no peers to suggest them to.
func (s *stub) SuggestAddresses(map[unit.NodeID]string) {}
