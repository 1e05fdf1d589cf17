package verdict

import "headroom/verify/audit/history"

// WrongAdvice is a rejection whose advisory is not what the topology says.
const WrongAdvice Name = "wrong-advice"

// Advice and Enforced are the evidence of a run that has both kinds of rejection.
const (
	Advice   = "advisory rejections"
	Enforced = "enforced rejections beside a trial"
)

// checkAdvice is all that a trial adds. Every other check holds the books to what they would be without one.
func (j *judge) checkAdvice() {
	classes := map[[2]string]string{}
	for i := range j.Ops {
		if op := &j.Ops[i]; op.Tags.Class != "" {
			classes[[2]string{op.Edge, op.ID}] = op.Tags.Class
		}
	}
	for i := range j.Ops {
		op := &j.Ops[i]
		if op.Outcome != history.Rejected {
			continue
		}
		class := classes[[2]string{op.Edge, op.ID}]
		switch {
		case !j.mayFollow(op, func(p plan) bool { return p.Advises(op.Edge, class) == op.Advisory }):
			j.violate(WrongAdvice, "in class %q, with advisory %t: %v", class, op.Advisory, op)
		case op.Advisory:
			j.Evidence[Advice]++
		case j.planAt(op.Sent).OnTrial != nil:
			j.Evidence[Enforced]++
		}
	}
}
