package call

// Refuses reports whether the edge has weighed what was asked for, and will not give it.
func (o Outcome) Refuses() bool { return o == Rejected || o == Denied || o == Frozen || o == Invalid }

// NotAnEdge is a steward machine's answer to every request.
func NotAnEdge(name string) *Answer {
	return Invalidf("%s is a steward machine, which takes no requests; send this one to an edge", name)
}
