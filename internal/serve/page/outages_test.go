package page_test

import (
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

func TestOutagesAreListedWithTheirStates(t *testing.T) {
	document := render(t, serve(func(*v1.GetClusterRequest, int) *v1.GetClusterResponse {
		c, now := smallCluster(), timestamppb.Now()
		c.Outages = []*v1.Outage{
			{Kind: "duct", Name: "<b>river", InForce: true, From: now, Author: "noc"},
			{Kind: "circuit", Name: "A1", InForce: true, From: now, Until: now, Author: "alarms", Alarm: "LossOfLight/1"},
			{Kind: "node", Name: "hub", From: now, Until: now, Author: "noc"},
		}
		return c
	}), "")
	wantAll(t, document, "duct &lt;b&gt;river", "in force", "held down", "alarms: LossOfLight/1", "node hub", "planned")
}
