package server

import (
	"context"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/serve/operator"
	"headroom/internal/serve/rpc"
)

// operator routes the calls of StatusService and AdminService.
func (r routes) operator(s *rpc.Server, o *operator.Service) {
	v1.RegisterStatusServiceServer(s, v1.UnimplementedStatusServiceServer{}) // This is for reflection.
	serveLong(s, r, v1.StatusService_GetCluster_FullMethodName, clusterReads, operator.Front(o, v1.StatusService_GetCluster_FullMethodName, o.GetCluster))
	serveLong(s, r, v1.StatusService_GetLink_FullMethodName, linkReads, operator.Front(o, v1.StatusService_GetLink_FullMethodName, o.GetLink))
	serveLong(s, r, v1.StatusService_GetEdge_FullMethodName, edgeReads, operator.Front(o, v1.StatusService_GetEdge_FullMethodName, o.GetEdge))
	serveLong(s, r, v1.StatusService_ReportExport_FullMethodName, edgeReads, func(ctx context.Context, q *v1.ReportExportRequest) (*v1.ReportExportResponse, error) {
		if token := callerOf(ctx).Token; !r.guard.plan().AwaitsExportsOf(token) {
			return nil, operator.WrongRole(token, plan.RoleExport)
		}
		return o.HearOfExport(callerOf(ctx).Name, q)
	})
	forAdmin(r, o, v1.AdminService_GetPlan_FullMethodName, o.GetPlan)
	forAdmin(r, o, v1.AdminService_GetBasis_FullMethodName, o.GetBasis)
	forAdmin(r, o, v1.AdminService_ProposePlan_FullMethodName, o.ProposePlan)
	forAdmin(r, o, v1.AdminService_SuggestAddresses_FullMethodName, o.SuggestAddresses)
	forAdmin(r, o, v1.AdminService_Forfeit_FullMethodName, o.Forfeit)
	forAdmin(r, o, v1.AdminService_Attest_FullMethodName, o.Attest)
	forAdmin(r, o, v1.AdminService_GetUse_FullMethodName, o.GetUse)
	forAdmin(r, o, v1.AdminService_SetLinkState_FullMethodName, o.SetLinkState)
	forAdmin(r, o, v1.AdminService_GetOutages_FullMethodName, o.GetOutages)
	forAdmin(r, o, v1.AdminService_ChangeOutages_FullMethodName, o.ChangeOutages)
	forAdmin(r, o, v1.AdminService_EndFences_FullMethodName, o.EndFences)
	forAdmin(r, o, v1.AdminService_RenewCertificate_FullMethodName, o.RenewCertificate)
}
