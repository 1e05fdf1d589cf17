package wire

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// Loans is what one steward's leader tells another's about all the links that they share. Its totals are committed.
type Loans struct {
	From   Group       `pb:"1" since:"6"`
	To     Group       `pb:"2" since:"6"`
	Leader unit.NodeID `pb:"3" since:"6"` // It leads From. A member of To may have passed the message on.
	Plan   plan.Rank   `pb:"4" since:"6"` // The lines count only if the receiver's ledger has the same plan.

	Office    Nonce `pb:"5" since:"6"` // The leader drew this when it was elected.
	Challenge Nonce `pb:"6" since:"6"` // It believes only the messages that echo this.
	Echo      Nonce `pb:"7" since:"6"`

	Lines []LoanLine `pb:"8" since:"6"`
}

// Nonce is a random number other than zero.
type Nonce uint64

// LoanLine is one side's news of one link or class limit.
type LoanLine struct {
	Link    unit.LinkID `pb:"1" since:"6"`
	Balance Balance     `pb:"2" since:"6"`

	Portion policy.Portion `pb:"3" since:"6"` // The root gives this.

	// The deputy gives these.
	Demand   policy.Demand `pb:"4" since:"6"`
	Reserved unit.Kbps     `pb:"5" since:"6"` // Its edges say that they use so much of its quota.
	Stuck    unit.Kbps     `pb:"6" since:"6"` // Fences and silent edges hold so much.
}

// Balance is the running totals of a loan, as one side has them.
type Balance struct {
	Declared unit.Kbps `pb:"1" since:"6"` // The deputy's edges may have held so much when the totals began.
	Lent     unit.Kbps `pb:"2" since:"6"`
	Repaid   unit.Kbps `pb:"3" since:"6"`
	State    LoanState `pb:"4" since:"6"`
}

// Amount is how much of the link the deputy has.
func (b Balance) Amount() unit.Kbps { return b.Declared + b.Lent - b.Repaid }

// LoanState is what is known of a loan, and of the whole link.
type LoanState uint8

// The states of a loan.
const (
	Undeclared LoanState = iota // Nobody knows yet what the deputy's edges hold.
	Frozen                      // Some other charge on the link is unknown.
	Draining                    // The charges on the link exceed its capacity.
	Sound                       // They are all known, and fit.
)

func init() { register[Loans]() }

func (*Loans) kind() kind { return 60 }

// Class implements Message.
func (*Loans) Class() Class { return ClassRebalance }
