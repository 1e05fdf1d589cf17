package policy

// Activity is how busy an edge is over all of its links.
type Activity struct{}
