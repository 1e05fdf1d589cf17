package view

// Hints counts the hints that a process has had. Each is standing, followed, lapsed or ignored.
type Hints struct {
	Standing int    `pb:"1" since:"8"`
	Followed uint64 `pb:"2" since:"8"` // Their request came.
	Lapsed   uint64 `pb:"3" since:"8"` // It did not, or it was for other terms, or a later hint took their place.
	Ignored  uint64 `pb:"4" since:"8"` // They were past a limit, or their request could not have been admitted.
}
