package server

import (
	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/operator"
)

// operator routes the calls of StatusService and AdminService.
func (r routes) operator(o *operator.Service, b *background) {
	forClients(r, v1.StatusService_GetCluster_FullMethodName, o.GetCluster, b.readerOptions())
	forClients(r, v1.StatusService_GetLink_FullMethodName, o.GetLink, b.readerOptions())
	forClients(r, v1.StatusService_GetEdge_FullMethodName, o.GetEdge, b.readerOptions())
	forAdmin(r, v1.AdminService_GetPlan_FullMethodName, o.GetPlan)
	forAdmin(r, v1.AdminService_GetBasis_FullMethodName, o.GetBasis)
	forAdmin(r, v1.AdminService_ProposePlan_FullMethodName, o.ProposePlan)
	forAdmin(r, v1.AdminService_SuggestAddresses_FullMethodName, o.SuggestAddresses)
	forAdmin(r, v1.AdminService_Forfeit_FullMethodName, o.Forfeit)
	forAdmin(r, v1.AdminService_Attest_FullMethodName, o.Attest)
	forAdmin(r, v1.AdminService_GetUse_FullMethodName, o.GetUse)
	forAdmin(r, v1.AdminService_SetLinkState_FullMethodName, o.SetLinkState)
	forAdmin(r, v1.AdminService_EndFences_FullMethodName, o.EndFences)
}
