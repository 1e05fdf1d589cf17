package backup

// Settled reports whether a new frame gives the shipper nothing to do but ship it: home has the list, and no copy is being filled.
func (s *Shipper) Settled() bool {
	return !s.begun || s.roll.agreed(s.homeGroup()) && !s.hurrying && (s.tagging.stage == untagged || s.tagging.stage == listed)
}
