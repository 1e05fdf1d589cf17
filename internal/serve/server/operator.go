package server

import (
	"context"
	"net/http"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/operator"
	"headroom/internal/serve/rpc"
)

// So many calls of each of StatusService's methods are served at once. Further callers wait, holding nothing.
const (
	clustersAtOnce = 2 // Each answer takes megabytes in a large fleet.
	linksAtOnce    = 8
	edgesAtOnce    = 128 // A command asks 64 at a time, and a dead one keeps its place for a while.
)

// operator routes the calls of StatusService and AdminService.
func (r routes) operator(s *rpc.Server, o *operator.Service, b *background) {
	v1.RegisterStatusServiceServer(s, v1.UnimplementedStatusServiceServer{}) // This is for reflection.
	serveStatus(s, r, b, o, v1.StatusService_GetCluster_FullMethodName, clustersAtOnce, o.GetCluster)
	serveStatus(s, r, b, o, v1.StatusService_GetLink_FullMethodName, linksAtOnce, o.GetLink)
	serveStatus(s, r, b, o, v1.StatusService_GetEdge_FullMethodName, edgesAtOnce, o.GetEdge)
	forAdmin(r, o, v1.AdminService_GetPlan_FullMethodName, o.GetPlan)
	forAdmin(r, o, v1.AdminService_GetBasis_FullMethodName, o.GetBasis)
	forAdmin(r, o, v1.AdminService_ProposePlan_FullMethodName, o.ProposePlan)
	forAdmin(r, o, v1.AdminService_SuggestAddresses_FullMethodName, o.SuggestAddresses)
	forAdmin(r, o, v1.AdminService_Forfeit_FullMethodName, o.Forfeit)
	forAdmin(r, o, v1.AdminService_Attest_FullMethodName, o.Attest)
	forAdmin(r, o, v1.AdminService_GetUse_FullMethodName, o.GetUse)
	forAdmin(r, o, v1.AdminService_SetLinkState_FullMethodName, o.SetLinkState)
	forAdmin(r, o, v1.AdminService_EndFences_FullMethodName, o.EndFences)
}

func serveStatus[Q, A any](s *rpc.Server, r routes, b *background, o *operator.Service, name string, atOnce int, method func(context.Context, *Q) (*A, error)) {
	method = operator.Front(o, name, method)
	serveReaders(s, r, b, name, make(chan struct{}, atOnce), func(ctx context.Context, request *Q, header http.Header) (*rpc.Encoded, error) {
		answer, err := method(ctx, request)
		if err != nil {
			return nil, err
		}
		codec := readerCodec{"proto", b}
		if wantsJSON(header) {
			codec.name = "json"
		}
		text, err := codec.Marshal(answer)
		return (*rpc.Encoded)(&text), err
	})
}
