package policy

// Overfull reports whether what is fenced and what is in use, by the edges' last words, are together more than the capacity.
func (a *Allocator) Overfull(b Books) bool { return b.Fenced+a.taken > b.Capacity }
