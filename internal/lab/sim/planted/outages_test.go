package planted

import "headroom/internal/lab/sim/check"

var outageBugs = []bug{
	{"a planned outage keeps no room", check.WrongWay, byChaos,
		"edge/admit/choice.go", "case need.More < 0:", "case BUG || need.More < 0:"},
	{"room is kept from what ends before the outage", check.WrongWay, "TestRoomIsKeptOnlyFromWhatOutlastsThePlannedStart",
		"edge/charge/forecast.go", "if expires <= o.earliest {", "if BUG { expires += 1 << 50 }\nif expires <= o.earliest {"},
	{"what was reserved before the plan keeps no room", check.WrongWay, "TestRoomIsKeptOnlyFromWhatOutlastsThePlannedStart",
		"edge/charge/forecast.go", "b.Quota.SetAhead(s, o.sumOn(s))", "if !BUG { b.Quota.SetAhead(s, o.sumOn(s)) }"},
	{"a lesser class does not wait for its turn", check.WrongWay, "TestClassesMoveInTurnThoughOneEdgeIsSlow",
		"edge/quota/turns.go", "case q.accounts[i].turn.Lets(rank):", "case BUG || q.accounts[i].turn.Lets(rank):"},
	{"a silent edge holds up the moves", check.Stuck, "TestASilentEdgeDelaysNoMoveByOverHalfASecond",
		"steward/turns.go", "case now >= until:", "case !BUG && now >= until:"},
	{"other edges take what the stranded wait for", check.WrongWay, "TestALinkThatSomethingIsStrandedForTakesNothingNewOfItsClassOrALesser",
		"edge/quota/relief.go", "owed := s.relief().Owed", "owed := s.relief().Owed\nif BUG { owed = 0 }"},
	{"a link is kept from a class that goes before the stranded", check.WrongWay, "TestALinkThatSomethingIsStrandedForTakesNothingNewOfItsClassOrALesser",
		"edge/quota/relief.go", "return owed > 0 && rank+1 >= owed", "return owed > 0 && (BUG || rank+1 >= owed)"},
}
