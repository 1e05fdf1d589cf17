package intake

import "strings"

// BearerToken is the token in an Authorization header, or empty. A gateway and a node must agree on it for every spelling of the header.
func BearerToken(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
