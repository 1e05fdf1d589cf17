package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
	"headroom/internal/host/nodedir"
)

const (
	adminTimeout = time.Minute
	// adminPatience rides out an election.
	adminPatience = 10 * time.Second
	adminPause    = 250 * time.Millisecond
)

// admin is a command's line to the cluster for changing it.
type admin struct {
	*connection
	cmd    *cobra.Command
	to     *target
	http   *http.Client
	result changeResult
}

// changeResult is what --json prints for a change.
type changeResult struct {
	Changes    placement.Diff `json:"changes"`
	Applied    bool           `json:"applied"`
	Version    plan.Version   `json:"planVersion,omitempty"`
	NewFolders []string       `json:"newFolders,omitempty"`
	Draining   []string       `json:"drainingLinks,omitempty"`
}

// withAdmin connects, runs a change, and prints its result if JSON is wanted.
func withAdmin(cmd *cobra.Command, to *target, run func(*admin) error) error {
	edge, err := to.anyEdge(cmd.Context())
	if err != nil {
		return err
	}
	defer edge.Close()
	a := &admin{connection: edge, cmd: cmd, to: to, result: changeResult{Changes: placement.Diff{}}}
	a.http = &http.Client{Transport: &http.Transport{TLSClientConfig: edge.options.TLS}, Timeout: adminTimeout}
	defer a.http.CloseIdleConnections()
	if err := run(a); err != nil {
		return plainError(err)
	}
	if !to.json {
		return nil
	}
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(a.result)
}

// say talks to the operator, on stderr when stdout is for JSON.
func (a *admin) say(format string, args ...any) {
	w := a.cmd.OutOrStdout()
	if a.to.json {
		w = a.cmd.ErrOrStderr()
	}
	fmt.Fprintf(w, format, args...)
}

// adminCall makes one call of AdminService, and returns gRPC status errors as other calls do.
func adminCall[A, Q any](a *admin, method string, request *Q) (*A, error) {
	r := connect.NewRequest(request)
	r.Header().Set("Authorization", "Bearer "+a.options.Token)
	answer, err := connect.NewClient[Q, A](a.http, a.url+method).CallUnary(a.cmd.Context(), r)
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		return nil, status.Error(codes.Code(failure.Code()), failure.Message())
	} else if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// persist repeats attempt for a while, as long as it fails with one of the given codes.
func persist(ctx context.Context, patience time.Duration, attempt func() error, passing ...codes.Code) error {
	start := time.Now()
	for {
		err := attempt()
		if !slices.Contains(passing, status.Code(err)) || time.Since(start) > patience {
			return err
		}
		select {
		case <-time.After(adminPause):
		case <-ctx.Done():
			return err
		}
	}
}

func (a *admin) getPlan(survey bool) (p *plan.Plan, unreachable []string, err error) {
	answer, err := adminCall[v1.GetPlanResponse](a, v1.AdminService_GetPlan_FullMethodName, &v1.GetPlanRequest{Survey: survey})
	if err != nil {
		return nil, nil, err
	}
	p = new(plan.Plan)
	return p, answer.Unreachable, wire.Unmarshal(answer.Plan, p)
}

// change commits the plan that derive makes of the current one, and returns the plan then in
// force. derive returns its argument if there is nothing to do. It is called again after a lost
// race or an unknown outcome, so a change is never made twice, nor on top of a plan it did not see.
func (a *admin) change(survey bool, derive func(old *plan.Plan, unreachable []string) (*plan.Plan, error)) (*plan.Plan, error) {
	var next *plan.Plan
	var shown placement.Diff
	err := persist(a.cmd.Context(), adminPatience, func() error {
		old, unreachable, err := a.getPlan(survey)
		if err != nil {
			return err
		}
		if next, err = derive(old, unreachable); err != nil || next == old {
			return err
		}
		diff := placement.Compare(old, next)
		if shown == nil {
			shown = diff
		} else if !slices.Equal(shown, diff) {
			return errors.New("another change came first, or has replaced this one; run the command again to see the difference now")
		}
		_, err = adminCall[v1.ProposePlanResponse](a, v1.AdminService_ProposePlan_FullMethodName, &v1.ProposePlanRequest{Plan: wire.Marshal(next)})
		return err
	}, codes.Unavailable, codes.Aborted)
	if err != nil {
		return nil, err
	}
	a.result.Changes = append(a.result.Changes, shown...)
	a.result.Applied, a.result.Version = len(a.result.Changes) > 0, next.Version
	a.say("%s", shown)
	return next, a.record(next)
}

// record brings the cluster's folder up to date, which makes the folders of added edges. With
// --api there may be no folder at hand; the next change that is made with one catches up.
func (a *admin) record(p *plan.Plan) error {
	if !a.hasFolder() {
		return nil
	}
	folder, err := nodedir.OpenCluster(a.to.dir)
	if err != nil {
		return err
	}
	made, err := folder.Adopt(p)
	if err != nil {
		return fmt.Errorf("the cluster has the change, but its folder does not; mend this and run the command again: %w", err)
	}
	for _, dir := range made {
		a.say("Made %s for the new edge.\n", dir)
	}
	a.result.NewFolders = append(a.result.NewFolders, made...)
	return nil
}

func (a *admin) hasFolder() bool { return a.to.api == "" || a.cmd.Flags().Changed("dir") }

// attest has the operator vouch for what the cluster cannot check, by typing a name.
func (a *admin) attest(yes bool, name, statement string) error {
	a.cmd.PrintErrf("%s\n", statement)
	if yes {
		return nil
	}
	a.cmd.PrintErrf("\nType %s to attest this: ", name)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(a.cmd.InOrStdin()).ReadString('\n') // the end of input is a refusal
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		if line == name {
			return nil
		}
	case <-a.cmd.Context().Done():
	}
	a.cmd.PrintErrln()
	return errors.New("not attested, so nothing was changed; a script can attest with --yes")
}
