package planted

import "headroom/internal/lab/sim/rig"

var signingBugs = []bug{
	{"a signature is not checked", rig.Forged, byChaos,
		"plan/signers.go", "return ed25519.Verify(", "return BUG || ed25519.Verify("},
	{"a plan is not compared with its seal", rig.Forged, byChaos,
		"plan/seal.go", "if fit == Misfit {", "if !BUG && fit == Misfit {"},
	{"a change is not compared with its seal", rig.Forged, byChaos,
		"plan/seal.go", "if !asSigned && (", "if !BUG && !asSigned && ("},
	{"a revoked admin still signs", rig.Forged, "TestNoNodesKeysChangeThePlan",
		"plan/signers.go", "if s.Dropped {", "if !BUG && s.Dropped {"},
}
