// Package access says who may make each call of the API port, and how large its request may be. Nodes and gateways go by it,
// and neither starts with a method or a page that it lacks.
package access

import (
	"iter"
	"maps"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionalpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/invariant"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Rule is what holds for one method or page.
type Rule struct {
	Role     plan.Role
	Scope    Scope
	MaxBytes int // This bounds each message of the request, also once it is decompressed.
	Shape    Shape
}

// Scope says whose affairs a call is about. In none does a token learn another tenant's ids or owners, unless it sees all tenants.
type Scope uint8

// The scopes.
const (
	Common    Scope = iota + 1 // It says nothing of any tenant.
	OwnTenant                  // It is confined to the caller's tenant.
	Network                    // It shows everybody's use of the network, so a listed tenant may not call it.
)

// Shape says which sides of a method are streams.
type Shape uint8

// The shapes.
const (
	Unary Shape = iota
	Feed        // One request gets many responses.
	TwoWay
)

// The sizes of requests.
const (
	none  = 0
	Small = 1 << 10 // These are too small to count toward their caller's memory.
	usual = api.MaxMessageBytes
	long  = 1 << 20       // It has room for 1,000 outages, or 8,000 links, with the longest names.
	Whole = wire.MaxBytes // It has room for a whole topology, and is more than a caller's share of a node's memory.
)

// The paths that are not methods.
const (
	Health  = "/healthz"
	Metrics = "/metrics"
	Targets = "/targets"
	Gate    = "/gate"
	Alerts  = "/alerts"
)

var rules = map[string]Rule{
	v1.AdmissionService_Ensure_FullMethodName:         {plan.RoleReserve, OwnTenant, usual, Unary},
	v1.AdmissionService_Reserve_FullMethodName:        {plan.RoleReserve, OwnTenant, usual, Unary},
	v1.AdmissionService_Release_FullMethodName:        {plan.RoleReserve, OwnTenant, usual, Unary},
	v1.AdmissionService_Extend_FullMethodName:         {plan.RoleReserve, OwnTenant, usual, Unary},
	v1.AdmissionService_Modify_FullMethodName:         {plan.RoleReserve, OwnTenant, usual, Unary},
	v1.AdmissionService_Hint_FullMethodName:           {plan.RoleReserve, OwnTenant, usual, Unary},
	v1.AdmissionService_Batch_FullMethodName:          {plan.RoleReserve, OwnTenant, usual, Unary},
	v1.AdmissionService_BatchStream_FullMethodName:    {plan.RoleReserve, OwnTenant, usual, TwoWay},
	v1.AdmissionService_Get_FullMethodName:            {plan.RoleRead, OwnTenant, usual, Unary},
	v1.AdmissionService_List_FullMethodName:           {plan.RoleRead, OwnTenant, usual, Unary},
	v1.AdmissionService_ListEvents_FullMethodName:     {plan.RoleRead, OwnTenant, usual, Unary},
	v1.AdmissionService_WatchEvents_FullMethodName:    {plan.RoleRead, OwnTenant, Small, Feed},
	v1.AdmissionService_ListRejections_FullMethodName: {plan.RoleRead, OwnTenant, usual, Unary},

	v1.RejectionService_ListRefused_FullMethodName: {plan.RoleRead, Network, usual, Unary},

	v1.DirectoryService_GetDirectory_FullMethodName: {plan.RoleRead, Common, usual, Unary},
	v1.DirectoryService_GetLosses_FullMethodName:    {plan.RoleRead, Common, usual, Unary},
	v1.DirectoryService_GetLead_FullMethodName:      {plan.RoleRead, Common, Small, Unary},

	v1.StatusService_GetCluster_FullMethodName:   {plan.RoleRead, Network, usual, Unary},
	v1.StatusService_GetLink_FullMethodName:      {plan.RoleRead, Network, usual, Unary},
	v1.StatusService_GetEdge_FullMethodName:      {plan.RoleRead, Network, usual, Unary},
	v1.StatusService_ReportExport_FullMethodName: {plan.RoleRead, Network, usual, Unary}, // It refuses the tokens whose exports no retirement awaits.

	v1.AdminService_GetPlan_FullMethodName:          {plan.RoleOperate, Network, long, Unary},
	v1.AdminService_GetBasis_FullMethodName:         {plan.RoleOperate, Network, long, Unary},
	v1.AdminService_GetUse_FullMethodName:           {plan.RoleOperate, Network, usual, Unary},
	v1.AdminService_SetLinkState_FullMethodName:     {plan.RoleOperate, Network, long, Unary},
	v1.AdminService_GetOutages_FullMethodName:       {plan.RoleOperate, Network, usual, Unary},
	v1.AdminService_ChangeOutages_FullMethodName:    {plan.RoleOperate, Network, long, Unary},
	v1.AdminService_ProposePlan_FullMethodName:      {plan.RoleAdmin, Network, Whole, Unary},
	v1.AdminService_SuggestAddresses_FullMethodName: {plan.RoleAdmin, Network, Whole, Unary},
	v1.AdminService_EndFences_FullMethodName:        {plan.RoleAdmin, Network, long, Unary},
	v1.AdminService_Forfeit_FullMethodName:          {plan.RoleAdmin, Network, usual, Unary},
	v1.AdminService_Attest_FullMethodName:           {plan.RoleAdmin, Network, usual, Unary},
	v1.AdminService_RenewCertificate_FullMethodName: {plan.RoleAdmin, Network, usual, Unary},

	healthpb.Health_Check_FullMethodName: {plan.RoleNone, Common, Small, Unary},
	healthpb.Health_List_FullMethodName:  {plan.RoleNone, Common, Small, Unary},
	healthpb.Health_Watch_FullMethodName: {plan.RoleNone, Common, Small, Feed},

	reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName:    {plan.RoleRead, Common, Small, TwoWay},
	reflectionalpha.ServerReflection_ServerReflectionInfo_FullMethodName: {plan.RoleRead, Common, Small, TwoWay},

	Health:  {plan.RoleNone, Common, none, Unary},
	Metrics: {plan.RoleRead, Network, none, Unary},
	Targets: {plan.RoleRead, Network, none, Unary},

	// The live page is static files, whose script calls StatusService.
	"/":           {plan.RoleNone, Common, none, Unary},
	"/page.css":   {plan.RoleNone, Common, none, Unary},
	"/page.js":    {plan.RoleNone, Common, none, Unary},
	"/dom.js":     {plan.RoleNone, Common, none, Unary},
	"/rejects.js": {plan.RoleNone, Common, none, Unary},

	// Only a gateway has these. It knows no token, so it has nodes judge the calls that it makes with the caller's.
	Gate:   {plan.RoleReserve, OwnTenant, none, Unary},
	Alerts: {plan.RoleOperate, Network, Whole, Unary},
}

// Of returns the rule for a URL's path. For an unknown one it lets any valid token learn that there is no such method.
func Of(path string) (_ Rule, known bool) {
	if rule, known := rules[path]; known {
		return rule, true
	}
	return Rule{plan.RoleRead, Common, usual, Unary}, false
}

// Declared is Of for a path that is being served.
func Declared(path string) Rule {
	rule, known := Of(path)
	if !known {
		invariant.Check(false, "package access has a rule for "+path)
	}
	return rule
}

// All yields every path with its rule.
func All() iter.Seq2[string, Rule] { return maps.All(rules) }

// Allows reports whether a token may make the call.
func (r Rule) Allows(t *plan.Token) bool {
	return t.Role.Allows(r.Role) && (r.Scope != Network || t.Tenant == unit.DefaultTenant)
}
