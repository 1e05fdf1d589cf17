package cli

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/nodedir"
)

func newReserveCommand() *cobra.Command {
	var (
		to                target
		wanted            terms
		ttl, class, owner string
	)
	cmd := &cobra.Command{
		Use:   "reserve [ID]",
		Short: "Reserve bandwidth at an edge",
		Long: `Reserve a rate on every link of a path, or on none. Without an ID, one is made up.
Repeating the command with the same ID takes nothing more.

With --option, the first choice that fits is admitted. What a choice leaves out comes from --path and --rate.
If quota is on its way, this waits for it. It exits with 1 if the request is rejected.`,
		Example: `  headroom reserve r1 --edge edge-001 --path iptv --rate 8Mbps --ttl 1h
  headroom reserve --edge edge-001 --path iptv --option 25Mbps --option 8Mbps --group channel-7 --owner home-17 --ttl 1h`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := wanted.request()
			if err != nil {
				return err
			}
			r.Id, r.Class, r.Owner = strings.ToLower(rand.Text()[:12]), class, owner
			if len(args) > 0 {
				r.Id = args[0]
			}
			if r.Ttl, err = durationFlag("--ttl", ttl); err != nil {
				return err
			}
			return decide(cmd, &to, r.Id, r.Wait, func(ctx context.Context, c *client.Client) (*v1.Reservation, error) { return c.Reserve(ctx, r) })
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge to reserve at")
	to.registerTenant(cmd, namesTenant)
	wanted.register(cmd)
	cmd.Flags().StringVar(&ttl, "ttl", "", "for how long, a `DURATION` such as 90s or 1h")
	cmd.Flags().StringVar(&class, "class", "", "the `ID` of its class (default the last)")
	cmd.Flags().StringVar(&owner, "owner", "", "free `TEXT` to find it by")
	cmd.MarkFlagsOneRequired("path", "links", "option")
	cmd.MarkFlagsOneRequired("rate", "option")
	cobra.CheckErr(cmd.MarkFlagRequired("ttl"))
	return cmd
}
