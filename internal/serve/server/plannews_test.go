package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
)

// startUnsure starts an edge that has not heard whether its plan is current, and returns how it answers that plan's admin token.
func startUnsure(t *testing.T, patience time.Duration) (*fixture, func(method string) int) {
	t.Helper()
	f := startTLSWith(t, Config{planPatience: patience})
	f.node.locked(func() { f.node.edge.PlanUnsure = true })
	f.node.addTokens()
	return f, func(method string) int {
		status, _ := f.do(http.MethodPost, method, `{}`, "Authorization", "Bearer secret-admin")
		return status
	}
}

func TestAnOldDiskTakesNoTokenBeforeItHasCaughtUp(t *testing.T) {
	f, ask := startUnsure(t, time.Nanosecond)
	if status := ask(v1.AdmissionService_List_FullMethodName); status != http.StatusServiceUnavailable {
		t.Errorf("a caller gets status %d", status)
	}
	f.node.locked(func() { f.node.edge.PlanBehind = true })
	for _, method := range []string{v1.AdminService_GetPlan_FullMethodName, v1.AdminService_Attest_FullMethodName, v1.StatusService_GetEdge_FullMethodName} {
		if status := ask(method); status != http.StatusServiceUnavailable {
			t.Errorf("%s gets status %d", method, status)
		}
	}
	f.node.locked(func() { f.node.edge.PlanUnsure, f.node.edge.PlanBehind = false, false })
	if status := ask(v1.AdmissionService_List_FullMethodName); status != http.StatusOK {
		t.Errorf("once it has caught up, a caller gets status %d", status)
	}
}

func TestAnEdgeThatIsUnsureOfATokenSaysWhatHoldsItBack(t *testing.T) {
	f, _ := startUnsure(t, time.Nanosecond)
	says := func(method, want string) {
		t.Helper()
		status, body := f.do(http.MethodPost, method, `{}`, "Authorization", "Bearer secret-admin")
		if status != http.StatusServiceUnavailable || !strings.Contains(body, want) {
			t.Errorf("%s gets status %d and %s", method, status, body)
		}
	}
	f.node.locked(func() { f.node.edge.Ready, f.node.edge.Waiting = false, "a word from its backup e1" })
	says(v1.AdmissionService_List_FullMethodName, "backup e1")
	f.node.locked(func() { f.node.edge.PlanBehind, f.node.edge.DiskStalled = true, true })
	says(v1.StatusService_GetEdge_FullMethodName, "disk is not saving")
}

func TestAnOperatorsCallWaitsForThePeersWordOnItsToken(t *testing.T) {
	f, ask := startUnsure(t, time.Hour)
	time.AfterFunc(50*time.Millisecond, func() {
		f.node.changePlan(func(p *plan.Plan) { p.Tokens = nil })
		f.node.locked(func() { f.node.edge.PlanUnsure = false })
	})
	if status := ask(v1.AdminService_GetPlan_FullMethodName); status != http.StatusUnauthorized {
		t.Errorf("a revoked token gets status %d", status)
	}
}

// This is expected to fail: the token may be revoked, but it may as well be that of the operator who must attest.
func TestKnownIssueANodeThatReachesNobodyTakesItsDisksOperatorTokens(t *testing.T) {
	_, ask := startUnsure(t, time.Nanosecond)
	if status := ask(v1.StatusService_GetEdge_FullMethodName); status != http.StatusOK {
		t.Fatalf("this is no longer a known issue: the status is %d", status)
	}
	t.Log("expected to fail: the token is taken on the word of a disk that may be old")
}
