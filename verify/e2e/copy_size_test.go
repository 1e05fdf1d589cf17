package e2e

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
)

func TestApplyAsksBeforeItLowersCopySizeBelowAnEdgesLog(t *testing.T) {
	t.Parallel()
	network, err := topology.Parse("network", []byte(oneLink("", "", "")))
	check(t, err)
	c := console{startCluster(t, network)}
	for batch := range 20 {
		var operations []*v1.Operation
		for i := range 250 {
			r := &v1.ReserveRequest{Id: fmt.Sprintf("%0100d-%d", batch, i), Path: "p", Kbps: 1, Ttl: durationpb.New(time.Hour)}
			operations = append(operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
		}
		answer, err := c.clients["e0"].Admission.Batch(t.Context(), &v1.BatchRequest{Operations: operations})
		check(t, err)
		check(t, unless(answer.Results[0].GetAdmitted() != nil, "it answers %v", answer.Results[0]))
	}
	sized := func(size string) string { return writeFile(t, "copy_size: "+size+"\n"+oneLink("", "", "")) }
	succeeds(t, c.args("apply", sized("8MiB"))...)
	fails(t, "below what the logs of e0 need", c.args("apply", sized("1MiB"))...)

	succeeds(t, c.args("apply --yes", sized("1MiB"))...)
	eventually(t, func() error { return c.prints("These edges' logs have reached copy_size: e0.", "status") })
	check(t, c.prints("Its log has reached copy_size", "status e0"))
	state, err := c.state("e0")
	check(t, err)
	check(t, unless(!state.DiskStalled, "its disk is blamed"))

	succeeds(t, c.args("apply", sized("8MiB"))...)
	c.admits("another", "e0", "1Mbps")
}
