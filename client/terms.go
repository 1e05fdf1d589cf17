package client

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// terms is the latest revision of a session's reservation, which it asks for again if the edge loses it.
type terms struct{ *v1.Reservation }

// sameRoute goes by the key, since links can be renamed.
func (t terms) sameRoute(r *v1.Reservation) bool {
	return r.Path == t.Path && r.GetLinksKey() == t.GetLinksKey()
}

// metBy reports whether a reservation is this one, with the same terms, at this revision or a later one.
func (t terms) metBy(r *v1.Reservation) bool {
	return call.Revision(r.Revision).SameLife(call.Revision(t.Revision)) && r.Revision >= t.Revision && t.areThoseOf(r)
}

func (t terms) areThoseOf(r *v1.Reservation) bool {
	return r.Kbps == t.Kbps && r.Group == t.Group && t.sameRoute(r)
}

// mayBeLostIn reports whether the edge that shows a reservation may have lost these terms with the end of its log.
func (t terms) mayBeLostIn(r *v1.Reservation) bool {
	return r.Revision < t.Revision || r.Revision > t.Revision && r.GetIncarnation() > t.GetIncarnation()
}

func (t terms) extension(ttl time.Duration) *v1.ExtendRequest {
	return &v1.ExtendRequest{Id: t.Id, Tenant: t.Tenant, Revision: t.Revision, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(ttl)}}
}

// reserveAgain asks for the reservation as it last was, and not as it began.
func (t terms) reserveAgain(ttl time.Duration) *v1.ReserveRequest {
	r := &v1.ReserveRequest{Id: t.Id, Tenant: t.Tenant, Revision: t.Revision, Kbps: t.Kbps, Ttl: durationpb.New(ttl), Class: t.Class, Group: t.Group, Owner: t.Owner}
	r.Path, r.PathLinks, r.Links, r.LinksKey = t.route()
	return r
}

// change returns a request that starts from what the edge holds. If the edge has lost a change, it also asks for
// these terms wherever the request gives none.
func (t terms) change(from *v1.Reservation, r *v1.ModifyRequest) *v1.ModifyRequest {
	r = startingAt(from, r)
	if !t.mayBeLostIn(from) {
		return r
	}
	if r.Kbps == nil {
		r.Kbps = &t.Kbps
	}
	if r.Group == nil {
		r.Group = &t.Group
	}
	if r.Path == "" && len(r.Links) == 0 && !t.sameRoute(from) {
		r.Path, r.PathLinks, r.Links, r.LinksKey = t.route()
	}
	return r
}

func (t terms) route() (path string, pathLinks, links []string, key string) {
	if t.Path != "" {
		return t.Path, t.Links, nil, ""
	}
	return "", nil, t.Links, t.GetLinksKey()
}
