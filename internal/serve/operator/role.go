package operator

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// WrongRole refuses a call whose token is valid, but not for that call.
func WrongRole(token plan.Token, need plan.Role) error {
	roles := need.String()
	if need != plan.RoleAdmin {
		roles += " or admin"
	}
	return status.Errorf(codes.PermissionDenied, "token %q has the role %s, and this call needs the role %s", token.Name, token.Role, roles)
}

// author checks the token of an order, and returns the name under which the change is logged.
func (s *Service) author(q question) (string, error) {
	token := s.tokens(q.Token)
	switch {
	case q.Token == "" || !token.Role.Allows(plan.RoleOperate):
		return "", ErrNotAdmin
	case q.Topic == topicPropose && token.Role != plan.RoleAdmin && !onlyRefounds(s.node.Plan(), q.Plan):
		return "", WrongRole(token, plan.RoleAdmin)
	}
	return token.Name, nil
}

// onlyRefounds reports whether a plan differs from the current one in nothing but refounded stewards. It compares
// whole plans, so a field that is added later is covered too. A plan that is no newer can change nothing.
func onlyRefounds(current, next *plan.Plan) bool {
	switch {
	case next == nil || len(next.Stewards) != len(current.Stewards):
		return false
	case next.Version <= current.Version:
		return true
	}
	allowed := placement.Amend(current, func(p *plan.Plan) {
		p.Author = next.Author
		for i, s := range next.Stewards {
			if s.Generation > p.Stewards[i].Generation {
				s.Name, s.Region = p.Stewards[i].Name, p.Stewards[i].Region
				p.Stewards[i] = s
			}
		}
	})
	refounded := !slices.EqualFunc(current.Stewards, next.Stewards, func(a, b plan.Steward) bool { return a.Generation == b.Generation })
	return refounded && bytes.Equal(wire.Marshal(allowed), wire.Marshal(next))
}
