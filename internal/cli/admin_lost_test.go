package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

func TestACommandWhoseNodeDiesDuringACallSaysSo(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	dying := &line{&connection{url: server.URL}, server.Client()}
	_, err := callOn[v1.ProposePlanResponse](t.Context(), dying, "", v1.AdminService_ProposePlan_FullMethodName, &v1.ProposePlanRequest{})
	if told := plainError(err).Error(); status.Code(err) != codes.Unavailable || !strings.Contains(told, server.URL) || !strings.Contains(told, "may have taken effect") {
		t.Errorf("the call gave %v, and the operator reads %q", status.Code(err), told)
	}
}
