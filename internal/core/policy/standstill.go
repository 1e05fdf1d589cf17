package policy

import "headroom/internal/core/unit"

// StandStill is the advice on a link that can grant nothing for now. The edge keeps all of its slack, since
// it could get none back, and calls the link full for a request that its slack does not cover.
var StandStill = Advice{Keep: 1000 * unit.Tbps, High: 1000 * unit.Tbps, TooLarge: 1, Full: true}
