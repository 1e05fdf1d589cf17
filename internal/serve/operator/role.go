package operator

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/plan"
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
	case q.Topic != topicLinkState && token.Role != plan.RoleAdmin: // Every other order can end reservations or overbook a link.
		return "", WrongRole(token, plan.RoleAdmin)
	}
	return token.Name, nil
}
