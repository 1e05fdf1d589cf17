package edge

// Trusted reports whether the machine or the topology says that the disk is never cloned or put back.
func (e *Edge) Trusted() bool { return e.distrust() == "" }

// Vouched reports whether a backup has vouched for the run, or an operator in its place.
func (e *Edge) Vouched() bool { return e.rules().Show }
