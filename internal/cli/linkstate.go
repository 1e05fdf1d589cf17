package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
)

// linkStateTimeout gives up soon on one edge, which may be a leader that has just been cut off.
const linkStateTimeout = 3 * time.Second

func newLinkDownCommand() *cobra.Command {
	return linkStateCommand(true, "down", "Declare links cut", `The links then admit and extend nothing. Edges move the reservations on them to their paths' protect lists,
the most important class first. What does not fit is marked stranded: it is never evicted, and moves
when there is room. An edge that is cut off hears of it when it is back.

In a cluster that keeps an inventory, each link's circuit also gets an outage, so paths go around it.
That needs the steward core-s1, and happens by itself once that has a leader.

The steps are in docs/operating/incidents/fibre-cut.md.`)
}

func newLinkUpCommand() *cobra.Command {
	return linkStateCommand(false, "up", "Declare links mended", `The links then admit again, and edges move their paths' reservations back to them. What does not
fit is marked stranded, as after a cut. If your routing does not revert by itself, put this off until
you switch the traffic back.

With an inventory it ends the outages that link-down made. Others end with 'headroom outage end'.`)
}

func linkStateCommand(down bool, state, short, effect string) *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:     "link-" + state + " LINK...",
		Short:   short,
		Long:    short + ". This needs only the links' own stewards, and is safe to repeat.\n\n" + effect,
		Example: "  headroom link-" + state + " core-1 core-2",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.setLinkStates(args, down, state) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, linkNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

func (a *admin) setLinkStates(links []string, down bool, state string) error {
	done, err := a.declareLinks(links, down)
	var left []string
	for _, link := range links {
		if !slices.ContainsFunc(done, func(d declaration) bool { return slices.Contains(d.links, link) }) {
			left = append(left, link)
			continue
		}
		a.result.Applied = true
		a.result.Changes = append(a.result.Changes, placement.Step{Verb: placement.Alter, Kind: "link", Name: link, Detail: state})
		a.say("%s is %s. 'headroom link %s' shows what lies on it.\n", link, state, topology.ShellWord(link))
	}
	if err != nil && a.result.Applied {
		return fmt.Errorf("%s may not be %s yet: %w", someOf(left), state, plainError(err))
	}
	if err != nil {
		return err
	}
	return a.reportRerouting(done, down)
}

// declaration is one steward's links, once it has taken them.
type declaration struct {
	links []string
	*v1.SetLinkStateResponse
}

// reportRerouting says what a cluster with an inventory has made of some declarations.
func (a *admin) reportRerouting(done []declaration, down bool) error {
	for _, d := range done {
		if d.NotRerouted != "" {
			a.warn("The paths have not followed yet: " + d.NotRerouted + ". The cluster keeps trying, and 'headroom outage list' shows when they have.")
			return nil
		}
	}
	if !slices.ContainsFunc(done, func(d declaration) bool { return d.Rerouted }) {
		return nil
	}
	p, err := a.secureReroute()
	if p == nil {
		return err
	}
	var stillOut []string
	for _, d := range done {
		for _, name := range d.links {
			if id, known := placement.LinkNamed(p, name); !down && known && p.IsOut(id) {
				stillOut = append(stillOut, name)
			}
		}
	}
	if len(stillOut) > 0 {
		a.warn(fmt.Sprintf("An outage still keeps paths off %s. 'headroom outage list' shows it, and 'headroom outage end' ends it.", someOf(stillOut)))
	} else {
		a.say("The paths have followed.\n")
	}
	return err
}

// declareLinks repeats an order with the basis that it first had, so that it cannot undo one that has come since.
// Each steward's links are done or fail by themselves.
func (a *admin) declareLinks(links []string, down bool) (done []declaration, _ error) {
	insist := func(call func() error) error {
		return persist(a.cmd.Context(), adminPatience, call, codes.Unavailable, codes.DeadlineExceeded)
	}
	var seen *v1.GetBasisResponse
	err := insist(func() (err error) {
		seen, err = a.getBasis(linkStateTimeout, &v1.GetBasisRequest{Links: links})
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(seen.Parts) > 0 {
		var orders errgroup.Group
		parts := make([][]declaration, len(seen.Parts))
		for i, part := range seen.Parts {
			orders.Go(func() (err error) {
				parts[i], err = a.declareLinks(part.Links, down)
				return err
			})
		}
		err = orders.Wait()
		return slices.Concat(parts...), err
	}
	made := declaration{links: links}
	err = insist(func() (err error) {
		order := &v1.SetLinkStateRequest{Links: links, Down: down, Basis: seen.Basis}
		made.SetLinkStateResponse, err = adminCallWithin[v1.SetLinkStateResponse](a, linkStateTimeout, v1.AdminService_SetLinkState_FullMethodName, order)
		return err
	})
	if err != nil {
		return nil, err
	}
	return []declaration{made}, nil
}
