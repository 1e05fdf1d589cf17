package operator

import (
	"fmt"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

// DescribeOutages lists those that are in force or planned, the earliest first.
func DescribeOutages(p *plan.Plan) (list []*v1.Outage) {
	for _, o := range placement.Outages(p) {
		kind, name := o.Subject()
		list = append(list, &v1.Outage{
			Name: name, Kind: kind, InForce: o.InForce(p.RoutedAt), From: timestamp(o.From), Until: timestamp(o.Until),
			Author: o.Author, MadeAt: timestamp(o.MadeAt), Alarm: o.Alarm, Flaps: uint32(o.Flaps), Link: o.Link,
		})
	}
	return list
}

// outageProblems says what the paths avoid, and where they cannot.
func outageProblems(p *plan.Plan) (problems []*v1.Problem) {
	const remedy = "Once something is mended, run 'headroom outage end NAME'."
	if edges := placement.Isolated(p); len(edges) > 0 {
		problems = append(problems, &v1.Problem{
			Text:   "The outages leave no circuits for some paths of " + placement.SomeOf(edges) + ". Those admit and extend nothing, and their reservations are stranded.",
			Remedy: remedy, Critical: true, AllNamed: ifCutShort(edges),
		})
	}
	orphans := placement.OrphanedOutages(p)
	if len(orphans) > 0 {
		problems = append(problems, &v1.Problem{
			Text:   "The inventory no longer has " + placement.SomeOf(orphans) + ", so its outage has no effect on any path.",
			Remedy: "If it has been renamed, give the new name an outage. Then run 'headroom outage end NAME' for the old one.", AllNamed: ifCutShort(orphans),
		})
	}
	var down []string
	for _, o := range DescribeOutages(p) {
		if name := o.Kind + " " + o.Name; o.InForce && !slices.Contains(down, name) && !slices.Contains(orphans, name) {
			down = append(down, name)
		}
	}
	if len(down) > 0 {
		problems = append(problems, &v1.Problem{Text: "These are out of service, so paths avoid them: " + placement.SomeOf(down) + ".", Remedy: remedy, AllNamed: ifCutShort(down)})
	}
	if links := placement.RoutedAround(p); len(links) > 0 {
		problems = append(problems, &v1.Problem{
			Text:     fmt.Sprintf("These links are down, and 'route --down' has taken them out of the paths: %s.", placement.SomeOf(links)),
			Remedy:   "Once they are mended, apply the whole network. A cluster that is given the inventory itself keeps a list of what is down: see 'headroom outage'.",
			AllNamed: ifCutShort(links),
		})
	}
	return problems
}
