package disk

// Origin is what the host has found out about the data folder, before any log is read.
type Origin uint8

// The origins. Any but Own is found again by every start, until the node calls Env.Bind.
const (
	Own     Origin = iota // Nothing speaks against it. A blank disk is Own too.
	Founder               // It is as init or apply made it.
	Touched               // Its files were written over or changed in place after an unclean stop. A boot mark that matches outweighs that.
	Foreign               // It is a copy, or is on another disk or machine.
	PutBack               // An operator has declared that it was put back.
)

// Binding is an Origin, with the reason in an operator's words.
type Binding struct {
	Origin Origin
	Why    string

	Recalled bool // An earlier start on this machine found the Origin, and the folder has not been moved since.

	Finding Finding
	// Declaration is for a PutBack. A start gets the same again only if the operator has not declared again, and it has found nothing else.
	Declaration Finding
}

// Finding names one discovery of an Origin, at random. A start gets the same again only if it has found nothing new against the disk.
// Zero names none.
type Finding uint64

// Stayed reports whether nothing speaks against the disk. One that is also trusted is bound.
func (b Binding) Stayed() bool { return b.Origin == Own || b.Origin == Founder }
