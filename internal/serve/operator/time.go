package operator

import (
	"time"

	"headroom/internal/core/view"
)

// now is the node's time if its peers confirm that. Otherwise it is the wall clock's, which may be off by any amount.
func (s *Service) now() (now time.Time, confirmed bool) {
	var agreed view.Clock
	s.node.Do(func(c Core) { agreed = c.Edge().Clock })
	if !agreed.Trusted {
		return time.Now(), false
	}
	return agreed.Now.Std(), true
}
