package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

func newRescueCommand() *cobra.Command {
	return commandGroup("rescue", "Make a new cluster folder in place of one that is lost", newRescueBeginCommand(), newRescueFinishCommand())
}

func newRescueBeginCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "begin NODE_FOLDER",
		Short: "Start the new folder from a copy of any edge's",
		Long: `Start a new cluster folder from any edge's node.json, plan.pb (or plan.cbor) and ca.crt. It holds a file named
` + nodedir.RescueFile + `. Copy that into every edge's folder, which proves that the machines are yours, and
then run 'headroom rescue finish'. No edge needs a restart.

The steps are in docs/operating/incidents/lost-cluster-folder.md.`,
		Example: "  headroom rescue begin copy-of-edge-001 --dir prod",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			node, err := nodedir.OpenNode(args[0])
			if err == nil {
				err = nodedir.BeginRescue(dir, node)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Copy %s into each edge's folder, beside its node.pem. Then run:\n  headroom rescue finish --dir %s\n",
				filepath.Join(dir, nodedir.RescueFile), topology.ShellWord(dir))
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", nodedir.DefaultDir, "the new `folder`, which must be missing or empty")
	return cmd
}

func newRescueFinishCommand() *cobra.Command {
	var (
		to  target
		own caFlags
	)
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Give the new folder its tokens and a CA",
		Long: `Replace the token named admin, add tokens for the new folder's client.json and any all-tenants.json, and begin
replacing the CA as 'headroom cert new-ca' does. All other tokens keep working until you revoke them.
With another admin token's --credential, the edges need no ` + nodedir.RescueFile + `.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			authority, err := own.load()
			if err != nil {
				return err
			}
			credential := filepath.Join(to.dir, nodedir.RescueCredential)
			if _, err := os.Stat(credential); errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("no rescue is under way in %s; 'headroom rescue begin' starts one", to.dir)
			}
			to.credential = cmp.Or(to.credential, credential)
			return withAdmin(cmd, &to, func(a *admin) error { return explainRescue(a.finishRescue(authority)) })
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	own.register(cmd)
	return cmd
}

func isRefused(err error) bool {
	return status.Code(err) == codes.Unauthenticated || status.Code(err) == codes.PermissionDenied
}

func explainRescue(err error) error {
	if isRefused(err) {
		return fmt.Errorf("an edge does not take the rescue token; copy %s into every edge's folder, readable by the edge's user", nodedir.RescueFile)
	}
	return err
}

func (a *admin) finishRescue(own *pki.Authority) error {
	folder, err := a.to.folder()
	if err != nil {
		return err
	}
	err = a.commitRescue(folder, own)
	if err != nil && !isRefused(err) {
		return err
	}
	// The commit ends the token that made it, so a refusal may mean that it is made. Then the cluster takes the new one.
	credential, loadErr := pki.LoadCredential(filepath.Join(folder.Dir, nodedir.AdminFile))
	if loadErr != nil {
		return cmp.Or(err, loadErr)
	}
	a.options.Token = credential.Token
	if err != nil {
		if err := a.catchUp(folder); err != nil {
			return err
		}
	}
	// The edge that is asked may itself take a moment to learn of the token.
	_ = persist(a.cmd.Context(), spreadPatience, func() error { _, _, err := a.getPlan(false); return err }, codes.Unauthenticated) // The report names any failure.
	a.reportStragglers("do not know the new tokens yet; they accept no change until their folders have " + nodedir.RescueFile)
	a.say("%s is the cluster's folder now. If the lost one may have been stolen, finish replacing the CA at once, and check 'headroom token list'.\n", folder.Dir)
	for _, t := range lostTokens(folder) {
		a.say("In that case also run: headroom token revoke %s --dir %s\n", t.Name, topology.ShellWord(folder.Dir))
	}
	return errors.Join(folder.SaveTrust(), folder.EndRescue())
}

func (a *admin) catchUp(folder *nodedir.Cluster) error {
	return persist(a.cmd.Context(), a.patience, func() error {
		running, _, err := a.getPlan(false)
		if err != nil {
			return err
		}
		return a.takeRunningPlan(folder, running)
	}, codes.Unavailable)
}

// takeRunningPlan goes on even from a plan that it cannot trace to the fetched one, since an earlier rescue breaks that chain.
func (a *admin) takeRunningPlan(folder *nodedir.Cluster, running *plan.Plan) error {
	if errors.Is(a.doubt, plan.ErrAltered) {
		return a.doubt
	} else if a.doubt != nil {
		a.doubt = nil
		a.cmd.PrintErrln("Warning: no admin that the fetched plan.pb knows has signed the running topology. That is expected if the cluster has been rescued or upgraded since that was made. " +
			"The rescue signs it as it is, so check 'headroom topology' and 'headroom token list' afterwards.")
	}
	return folder.CatchUp(running)
}

// commitRescue gives the cluster the folder's CA and tokens.
func (a *admin) commitRescue(folder *nodedir.Cluster, own *pki.Authority) error {
	if err := a.catchUp(folder); status.Code(err) == codes.Unavailable {
		return a.adviseRepair(folder, err)
	} else if err != nil {
		return err
	}
	tokens, err := rescuedTokens(folder)
	if err != nil {
		return err
	}
	// The tokens come last, since the credential in use may be the admin token that they replace.
	if err := a.newCA(folder, own); err != nil {
		return err
	}
	heir, heirErr := pki.LoadCredential(filepath.Join(folder.Dir, nodedir.AdminFile))
	rescue, rescueErr := pki.LoadCredential(filepath.Join(folder.Dir, nodedir.RescueCredential))
	if err := cmp.Or(heirErr, rescueErr); err != nil {
		return err
	}
	return a.changeKeys(folder, func(old *plan.Plan) (*plan.Plan, error) {
		if slices.Contains(old.Tokens, tokens[0]) {
			return old, nil
		}
		next, spent := placement.ReplaceTokens(old, tokens), tokens[len(tokens)-1].Name
		a.withSigner(next, spent, rescue.SigningKey).DropSigners(spent)
		return a.withSigner(next, plan.FoundingAdminToken, heir.SigningKey), nil
	})
}

// adviseRepair explains a rescue that waits for the Arbiter. The folder takes the newest plan in reach, so that the
// commands which mend that find the nodes where they are now.
func (a *admin) adviseRepair(folder *nodedir.Cluster, cause error) error {
	newest, _, err := a.getPlan(true)
	if err != nil {
		return cause
	}
	if err := a.takeRunningPlan(folder, newest); err != nil {
		return err
	}
	return fmt.Errorf("%w. Do what 'headroom status --dir %s --credential %s' says, with the same flags, and then finish the rescue",
		plainError(cause), topology.ShellWord(folder.Dir), topology.ShellWord(a.to.credential))
}
