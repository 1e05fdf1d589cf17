package placement

import (
	"fmt"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// RevokeKeys returns the plan that refuses every certificate which a node has been given so far.
func RevokeKeys(old *plan.Plan, node unit.NodeID) *plan.Plan {
	return Amend(old, func(next *plan.Plan) {
		next.Keys.Revocations = slices.DeleteFunc(slices.Clone(old.Keys.Revocations), func(r plan.Revocation) bool { return r.Node == node })
		next.Keys.Revocations = append(next.Keys.Revocations, plan.Revocation{Node: node, Count: old.Keys.RevocationsOf(node) + 1})
	})
}

// keys describes the changes to whom nodes trust.
func (d *Diff) keys(old, next *plan.Plan) {
	was, is := &old.Keys, &next.Keys
	for _, fingerprint := range is.Retired {
		if !slices.Contains(was.Retired, fingerprint) {
			d.add(Remove, "ca", fmt.Sprintf("%.16s", fingerprint), "")
		}
	}
	if n := len(is.Authorities); n > 0 && !slices.ContainsFunc(was.Authorities, func(der []byte) bool { return slices.Equal(der, is.Authorities[n-1]) }) {
		d.add(Add, "ca", fmt.Sprintf("%.16s", plan.Fingerprint(is.Authorities[n-1])), "")
	}
	for _, r := range is.Revocations {
		if r.Count != was.RevocationsOf(r.Node) && int(r.Node) < len(next.Nodes) {
			d.add(Alter, "edge", next.Nodes[r.Node].Name, "its certificates are revoked")
		}
	}
}

// ReplaceTokens returns the plan that has these tokens, in place of any of the same names.
func ReplaceTokens(old *plan.Plan, tokens []plan.Token) *plan.Plan {
	return Amend(old, func(next *plan.Plan) {
		for _, t := range tokens {
			next.Tokens = sortedTokens(append(without(next.Tokens, t.Name), t))
			next.DropSigners(t.Name)
		}
	})
}
