package cli

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "headroom/api/headroomv1"
)

func TestLinkDownNamesThePartThatItDidAndThePartThatFailed(t *testing.T) {
	e, a := newScriptedEdge(t)
	serve(e, v1.AdminService_GetBasis_FullMethodName, func(r *v1.GetBasisRequest) (*v1.GetBasisResponse, error) {
		if len(r.Links) > 1 {
			return &v1.GetBasisResponse{Parts: []*v1.GetBasisRequest{{Links: r.Links[:1]}, {Links: r.Links[1:]}}}, nil
		}
		return &v1.GetBasisResponse{}, nil
	})
	serve(e, v1.AdminService_SetLinkState_FullMethodName, func(r *v1.SetLinkStateRequest) (*v1.SetLinkStateResponse, error) {
		if r.Links[0] == "east" {
			return nil, connect.NewError(connect.CodeAborted, nil)
		}
		return &v1.SetLinkStateResponse{}, nil
	})
	var out bytes.Buffer
	a.cmd.SetOut(&out)
	a.to.json = true
	err := a.conclude(a.setLinkStates([]string{"west", "east"}, true, "down"))
	if err == nil || !strings.Contains(err.Error(), "east") || strings.Contains(err.Error(), "west") {
		t.Errorf("it gives %v", err)
	}
	var got struct{ Changes []struct{ Name string } }
	if err := json.Unmarshal(out.Bytes(), &got); err != nil || len(got.Changes) != 1 || got.Changes[0].Name != "west" {
		t.Errorf("it prints %q", &out)
	}
}
