package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
)

// terms is the latest revision of a session's reservation, which it asks for again if the edge loses it.
type terms struct {
	*v1.Reservation
	routed uint64 // The route has been the same since this revision, whatever its links are now called.
}

func (t *terms) take(r *v1.Reservation) {
	rerouted := r.Revision != t.Revision && (r.Path != t.Path || r.Path == "" && !t.sameLinks(r))
	if rerouted || r.Revision < t.routed {
		t.routed = r.Revision
	}
	t.Reservation = r
}

// sameLinks goes by the names too, since an edge of an earlier release gives no key.
func (t *terms) sameLinks(r *v1.Reservation) bool {
	return r.GetLinksKey() == t.GetLinksKey() && slices.Equal(r.Links, t.Links)
}

// reserveAgain asks for the reservation as it last was, and not as it began.
func (t terms) reserveAgain(ttl time.Duration) *v1.ReserveRequest {
	r := &v1.ReserveRequest{Id: t.Id, Revision: t.Revision, Kbps: t.Kbps, Ttl: durationpb.New(ttl), Class: t.Class, Group: t.Group, Owner: t.Owner}
	r.Path, r.Links, r.LinksKey = t.route()
	return r
}

// change returns a request that starts from what the edge holds. If the edge has lost a change, it also asks for
// these terms wherever the request gives none.
func (t terms) change(from *v1.Reservation, r *v1.ModifyRequest) *v1.ModifyRequest {
	r = startingAt(from, r)
	if from.Revision >= t.Revision {
		return r
	}
	if r.Kbps == nil {
		r.Kbps = &t.Kbps
	}
	if r.Group == nil {
		r.Group = &t.Group
	}
	if r.Path == "" && len(r.Links) == 0 && from.Revision < t.routed {
		r.Path, r.Links, r.LinksKey = t.route()
	}
	return r
}

func (t terms) route() (path string, links []string, key string) {
	if t.Path != "" {
		return t.Path, nil, ""
	}
	return "", t.Links, t.GetLinksKey()
}
