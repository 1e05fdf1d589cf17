package diameter

import (
	"cmp"
	"fmt"
	"slices"
)

// Format is what an AVP's data must be like.
type Format uint8

// The formats that Check tells apart.
const (
	Opaque Format = iota
	Numeric
	Grouped
)

// Definition describes an AVP. The zero one suits any that is known and never read.
type Definition struct {
	Name   string
	Format Format
	Once   bool // A message or a group may have only one.
}

// Dictionary says which AVPs a receiver knows.
type Dictionary func(Code) (_ Definition, known bool)

// Fault is why a request must be refused.
type Fault struct {
	Result Result
	Why    string
	Failed AVP // This belongs in the answer's Failed-AVP.
}

// MaxDepth is how many groups may lie within one another. Each takes stack, here and in whatever reads the request.
const MaxDepth = 8

// Check returns the first fault of a request's body and of the groups in it, or nil.
func (lookUp Dictionary) Check(list AVPs) *Fault { return lookUp.check(list, 0) }

func (lookUp Dictionary) check(list AVPs, depth int) *Fault {
	seen := make([]Code, 0, 16)
	for len(list) > 0 {
		a, rest, whole := list.cut()
		d, known := lookUp(a.Code)
		switch {
		case !whole, d.Format == Numeric && len(a.Data) != numberBytes:
			return d.fault(InvalidAVPLength, d.blank(a.Code), "%s has a wrong length")
		case !known && a.Mandatory:
			return d.fault(AVPUnsupported, a, "%s is marked as mandatory, and is not known here")
		case slices.Contains(seen, a.Code):
			return d.fault(AVPOccursTooManyTimes, a, "%s is given twice")
		case d.Format == Grouped && depth == MaxDepth:
			return d.fault(InvalidAVPValue, d.blank(a.Code), "%s lies within too many groups")
		case d.Format == Grouped:
			if fault := lookUp.check(a.Members(), depth+1); fault != nil {
				return fault
			}
		}
		if d.Once {
			seen = append(seen, a.Code)
		}
		list = rest
	}
	return nil
}

// Missing is the fault of a request that lacks an AVP.
func (lookUp Dictionary) Missing(code Code) *Fault {
	d, _ := lookUp(code)
	return d.fault(MissingAVP, d.blank(code), "the request has no %s")
}

func (d Definition) fault(r Result, a AVP, format string) *Fault {
	name := cmp.Or(d.Name, fmt.Sprintf("AVP %d of vendor %d", a.Code%Vendor, a.Code/Vendor))
	return &Fault{r, fmt.Sprintf(format, name), a}
}

// blank stands in for an AVP that cannot be sent back: it has the fewest bytes that its format allows, all zero.
func (d Definition) blank(code Code) AVP {
	if d.Format == Numeric {
		return Number(code, 0)
	}
	return Text(code, "")
}
