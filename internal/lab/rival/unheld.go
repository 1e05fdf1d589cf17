package rival

import (
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// unheld is the shipped estimator, except that it holds nothing for a retry: each hold has ended
// before it begins. First tries gain the slack that retries lose.
type unheld struct{ policy.Estimator }

func (u *unheld) Rejected(now unit.Mono, req policy.Request, own, worst policy.Fit, _ time.Duration) {
	u.Estimator.Rejected(now, req, own, worst, -time.Minute)
}
