package call

// Sequence orders the wishes that callers have had for one id. A caller raises it whenever its wish changes. Zero means none.
type Sequence uint64

// RejectedBefore answers the repeat of an Ensure whose change was rejected, or undone by a Modify, since a repeat never moves or lowers
// a reservation. Nothing was weighed, so it is none of the Reasons that are counted.
const RejectedBefore = Reasons

// Creates reports whether an operation can make an id live.
func (op Op) Creates() bool { return op == Reserve || op == Ensure }

// Failed reports whether an outcome is an error.
func (o Outcome) Failed() bool { return o > Rejected && o != Overtaken }
