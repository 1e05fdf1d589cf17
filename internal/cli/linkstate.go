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
	return linkStateCommand(true, "down", "Declare links cut", `The links then admit and extend nothing. Edges move the reservations on them to their paths' protection,
the most important class first. What does not fit is marked stranded: it is never evicted, and moves
when there is room. An edge that is cut off hears of it when it is back.`)
}

func newLinkUpCommand() *cobra.Command {
	return linkStateCommand(false, "up", "Declare links mended", `The links then admit again, and edges move their paths' reservations back from protection. What does not
fit is marked stranded, as after a cut. If your routing does not revert by itself, put this off until
you switch the traffic back.`)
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
		if !slices.Contains(done, link) {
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
	return err
}

// declareLinks repeats an order with the basis that it first had, so that it cannot undo one that has come since.
// Each steward's links are done or fail by themselves.
func (a *admin) declareLinks(links []string, down bool) (done []string, _ error) {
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
		parts := make([][]string, len(seen.Parts))
		for i, part := range seen.Parts {
			orders.Go(func() (err error) {
				parts[i], err = a.declareLinks(part.Links, down)
				return err
			})
		}
		err = orders.Wait()
		return slices.Concat(parts...), err
	}
	err = insist(func() error {
		order := &v1.SetLinkStateRequest{Links: links, Down: down, Basis: seen.Basis}
		_, err := adminCallWithin[v1.SetLinkStateResponse](a, linkStateTimeout, v1.AdminService_SetLinkState_FullMethodName, order)
		return err
	})
	if err != nil {
		return nil, err
	}
	return links, nil
}
