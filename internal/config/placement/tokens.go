package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"headroom/internal/core/plan"
)

// MaxTokens is how many named tokens a cluster may have.
const MaxTokens = 1000

// Amend returns the plan that follows old with one edit, which must leave the topology alone and
// must replace, rather than write to, any slice that it changes.
func Amend(old *plan.Plan, edit func(next *plan.Plan)) *plan.Plan {
	next := newDraft(old).next
	edit(next)
	return next
}

// Tokens lists a plan's valid tokens by name. The two founding ones have no digest here.
func Tokens(p *plan.Plan) []plan.Token { return sortedTokens(p.Keyring("", "")) }

// AddToken returns the plan that has one more token, or old itself if it has that very token.
func AddToken(old *plan.Plan, token plan.Token) (*plan.Plan, error) {
	valid := Tokens(old)
	switch {
	case slices.Contains(valid, token):
		return old, nil
	case token.Role == plan.RoleExport && !old.Allows(plan.GrowthFeatures):
		return nil, old.Require(plan.GrowthFeatures, "the role export")
	case slices.ContainsFunc(valid, named(token.Name)):
		return nil, fmt.Errorf("the cluster has a token %q already; revoke it first, or choose another name", token.Name)
	case len(valid) >= MaxTokens:
		return nil, fmt.Errorf("the cluster has %d tokens, which is the limit; revoke one first", MaxTokens)
	}
	return Amend(old, func(next *plan.Plan) { next.Tokens = sortedTokens(append(without(old.Tokens, token.Name), token)) }), nil
}

// RevokeToken returns the plan in which no token has this name, or old itself if none has.
func RevokeToken(old *plan.Plan, name string) (*plan.Plan, error) {
	valid := Tokens(old)
	if !slices.ContainsFunc(valid, named(name)) {
		return old, nil
	}
	if !slices.ContainsFunc(without(valid, name), func(t plan.Token) bool { return t.Role == plan.RoleAdmin }) {
		return nil, errors.New("this is the last admin token, and without one nobody could change the cluster; add another first")
	}
	tokens := without(old.Tokens, name)
	if name == plan.FoundingAdminToken || name == plan.FoundingClientToken {
		tokens = sortedTokens(append(tokens, plan.Token{Name: name, Role: plan.RoleNone}))
	}
	return Amend(old, func(next *plan.Plan) {
		next.Tokens = tokens
		next.DropSigners(name)
	}), nil
}

func named(name string) func(plan.Token) bool {
	return func(t plan.Token) bool { return t.Name == name }
}

func without(tokens []plan.Token, name string) []plan.Token {
	return slices.DeleteFunc(slices.Clone(tokens), named(name))
}

func sortedTokens(tokens []plan.Token) []plan.Token {
	slices.SortFunc(tokens, func(a, b plan.Token) int { return strings.Compare(a.Name, b.Name) })
	return tokens
}
