package workload

import (
	"time"

	"headroom/internal/core/unit"
)

// Limits on a workload's terms.
const (
	MaxTerms     = 1 << 20 // different ones
	MaxFallbacks = 7       // a request has eight options, and the row's own is the first
)

// TermsID is a place in a TermsTable, counted from 1. Zero stands for a plain request.
type TermsID uint32

// Terms are what a row asks for beyond a path, a rate and a ttl. Rows share them, which keeps a row small.
type Terms struct {
	Class     string        `json:",omitempty"` // empty means the last class
	Group     string        `json:",omitempty"`
	Fallbacks []Fallback    `json:",omitempty"` // the options after the row's own, best first
	Renew     time.Duration `json:",omitempty"` // how often the client extends it by its ttl, until its hold ends
}

// Fallback is a lesser option. What it leaves out comes from the row.
type Fallback struct {
	Path string    `json:",omitempty"`
	Rate unit.Kbps `json:",omitempty"`
}

// TermsTable lists the different terms of a workload's rows.
type TermsTable []Terms

var plain Terms

// At returns the terms of a row, which must not be modified.
func (t TermsTable) At(id TermsID) *Terms {
	if id == 0 {
		return &plain
	}
	return &t[id-1]
}

// Add appends terms, and returns the id by which rows name them.
func (t *TermsTable) Add(terms Terms) TermsID {
	*t = append(*t, terms)
	return TermsID(len(*t))
}
