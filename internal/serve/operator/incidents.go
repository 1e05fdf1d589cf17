package operator

// incidentPage is the page of the manual that has the steps for a problem.
type incidentPage string

const (
	backupPage      incidentPage = "docs/operating/incidents/waiting-for-a-backup.md"
	deadEdgePage    incidentPage = "docs/operating/incidents/dead-edge.md"
	fencedEdgePage  incidentPage = "docs/operating/incidents/fenced-edge.md"
	fibreCutPage    incidentPage = "docs/operating/incidents/fibre-cut.md"
	fullDiskPage    incidentPage = "docs/operating/incidents/full-disk.md"
	lostStandbyPage incidentPage = "docs/operating/incidents/lost-standby.md"
	noLeaderPage    incidentPage = "docs/operating/incidents/no-leader.md"
)

// see is a sentence to end a remedy with, or nothing for a problem that has no page.
func (p incidentPage) see() string {
	if p == "" {
		return ""
	}
	return " See " + string(p) + "."
}
