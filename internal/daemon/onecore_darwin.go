package daemon

// yieldCore does nothing, as no Mac has just one core.
func yieldCore() {}
