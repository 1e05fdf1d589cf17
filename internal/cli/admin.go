package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/serve/message"
)

const (
	adminTimeout = time.Minute
	// adminPatience rides out an election.
	adminPatience = 10 * time.Second
	adminPause    = 250 * time.Millisecond
)

// admin is a command's line to the cluster for changing it.
type admin struct {
	*connection // The first line. Its credential goes with every call, and the calls themselves go through lines.
	cmd         *cobra.Command
	to          *target
	lines       *lines
	talk        io.Writer // Standard error when standard output is for a result.
	patience    time.Duration
	shown       placement.Diff // The difference that the next change must make, if the operator has seen one.
	unsure      bool           // The last change has failed, but may have been made, or may still be.
	result      changeResult
	fetched     lastPlan
	doubt       error // Some plan that was fetched is not as an admin signed it, so the command changes nothing.
}

// changeResult is what --json prints for a change.
type changeResult struct {
	Changes    placement.Diff `json:"changes"`
	Applied    bool           `json:"applied"`
	Version    plan.Version   `json:"planVersion,omitempty"`
	NewFolders []string       `json:"newFolders,omitempty"`
	Draining   []string       `json:"drainingLinks,omitempty"`
	Hazards    []string       `json:"warnings,omitempty"`
	WhatIf     *whatIf        `json:"whatIf,omitempty"`
	Token      string         `json:"token,omitempty"`
	Stragglers []string       `json:"edgesBehind,omitempty"`
}

func connectAdmin(cmd *cobra.Command, to *target) (*admin, error) {
	edge, err := to.anyEdge(cmd.Context())
	if err != nil {
		return nil, err
	}
	a := &admin{connection: edge, cmd: cmd, to: to, lines: newLines(to, edge), talk: cmd.OutOrStdout(), patience: adminPatience, result: changeResult{Changes: placement.Diff{}}}
	if to.json {
		a.talk = cmd.ErrOrStderr()
	}
	return a, nil
}

func (a *admin) close() { a.lines.close() }

// withAdmin connects, runs a change, and prints its result if JSON is wanted.
func withAdmin(cmd *cobra.Command, to *target, run func(*admin) error) error {
	a, err := connectAdmin(cmd, to)
	if err != nil {
		return err
	}
	defer a.close()
	return a.conclude(run(a))
}

// conclude prints the result even of a command that has failed, if it did a part of its work.
func (a *admin) conclude(err error) error {
	if !a.to.json || err != nil && !a.result.Applied {
		return plainError(err)
	}
	return cmp.Or(plainError(err), printJSON(a.cmd.OutOrStdout(), a.result))
}

// runningPlan fetches the newest plan for a command that only shows it.
func runningPlan(cmd *cobra.Command, to *target) (*plan.Plan, error) {
	a, err := connectAdmin(cmd, to)
	if err != nil {
		return nil, err
	}
	defer a.close()
	p, certain, err := a.newestPlan()
	if err == nil && !certain {
		cmd.PrintErrln("Note: the steward that orders changes has no leader, so this is the newest topology that the edges in reach have.")
	}
	return p, plainError(err)
}

// newestPlan fetches the plan in force. If the steward that orders changes has no leader, it is not
// certain, and is the newest plan of any edge in reach.
func (a *admin) newestPlan() (p *plan.Plan, certain bool, err error) {
	if p, _, err = a.getPlan(false); status.Code(err) != codes.Unavailable {
		return p, true, err
	}
	p, _, err = a.getPlan(true)
	return p, false, err
}

// say talks to the operator.
func (a *admin) say(format string, args ...any) { fmt.Fprintf(a.talk, format, args...) }

// adminCall makes a call of AdminService, all of which are safe to repeat, and returns gRPC status errors as other calls do.
func adminCall[A, Q any](a *admin, method string, request *Q) (*A, error) {
	return adminCallWithin[A](a, adminTimeout, method, request)
}

// adminCallWithin is adminCall with a limit on the time for each edge that it tries.
func adminCallWithin[A, Q any](a *admin, timeout time.Duration, method string, request *Q) (*A, error) {
	return throughAny(a.cmd.Context(), a.lines, timeout, func(ctx context.Context, l *line) (*A, error) {
		return callOn[A](ctx, l, a.options.Token, method, request)
	})
}

func callOn[A, Q any](ctx context.Context, l *line, token, method string, request *Q) (*A, error) {
	r := connect.NewRequest(request)
	r.Header().Set("Authorization", "Bearer "+token)
	if l.options.Edge != "" {
		r.Header().Set(api.EdgeHeader, l.options.Edge)
	}
	answer, err := connect.NewClient[Q, A](l.http, l.url+method).CallUnary(ctx, r)
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		text := failure.Message()
		if failure.Code() == connect.CodeUnimplemented {
			text = fmt.Sprintf("%s does not know this command (%s); if it runs an earlier release, upgrade every node, and then run 'headroom finish-upgrade'", l.url, text)
		}
		if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) {
			text = fmt.Sprintf("the connection to %s broke before its answer, so the call may have taken effect; it is safe to run the command again", l.url)
		}
		if host, secure := strings.CutPrefix(l.url, "https://"); secure && !connect.IsWireError(err) {
			text += client.ProxyNote(host)
		}
		return nil, message.ReasonOf(failure).New(text)
	} else if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// getBasis asks for the state that an order is to be made against.
func (a *admin) getBasis(timeout time.Duration, request *v1.GetBasisRequest) (*v1.GetBasisResponse, error) {
	return adminCallWithin[v1.GetBasisResponse](a, timeout, v1.AdminService_GetBasis_FullMethodName, request)
}

// persist repeats attempt for a while, as long as it fails with one of the given codes.
func persist(ctx context.Context, patience time.Duration, attempt func() error, passing ...codes.Code) error {
	for start, pause := time.Now(), adminPause/8; ; pause = min(2*pause, adminPause) {
		err := attempt()
		if !slices.Contains(passing, status.Code(err)) || time.Since(start) > patience {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

func (a *admin) fetchPlan(request *v1.GetPlanRequest) (*plan.Plan, *v1.GetPlanResponse, error) {
	answer, err := adminCall[v1.GetPlanResponse](a, v1.AdminService_GetPlan_FullMethodName, request)
	if err != nil {
		return nil, nil, err
	}
	before := a.fetched.sum
	p, err := a.fetched.decode(answer.Plan)
	if err != nil {
		return nil, nil, fmt.Errorf("the cluster's plan cannot be read, so it probably runs a release from before 0.7; use that release's command: %w", err)
	}
	if a.fetched.sum != before {
		a.weigh(p)
	}
	return p, answer, plan.SupportedFeatures.Check(p.Features)
}

// lastPlan spares a command that fetches one plan several times from holding it several times.
type lastPlan struct {
	sum  [sha256.Size]byte
	plan plan.Plan
}

// decode returns a plan whose lists may be shared with those of earlier calls.
func (l *lastPlan) decode(encoded []byte) (*plan.Plan, error) {
	if next := (lastPlan{sum: sha256.Sum256(encoded)}); next.sum != l.sum {
		if err := codec.Skim(encoded, &next.plan); err != nil { // A plan with unknown fields has a later feature version, which says more.
			return nil, err
		}
		*l = next
	}
	return new(l.plan), nil
}

func (a *admin) getPlan(survey bool) (p *plan.Plan, unreachable []string, err error) {
	p, answer, err := a.fetchPlan(&v1.GetPlanRequest{Survey: survey})
	return p, answer.GetUnreachable(), err
}

// awaitSpread waits a moment for the newest plan to reach every edge that answers, and returns the last survey.
func (a *admin) awaitSpread() (fleet *v1.GetPlanResponse, _ error) {
	err := persist(a.cmd.Context(), spreadPatience, func() (err error) {
		if _, fleet, err = a.fetchPlan(&v1.GetPlanRequest{Survey: true}); len(fleet.GetBehind()) > 0 {
			return status.Error(codes.Aborted, "the change is still spreading")
		}
		return err
	}, codes.Aborted)
	return fleet, err
}

// reportStragglers names the edges that the newest plan has not reached after a moment, and returns the survey.
func (a *admin) reportStragglers(consequence string) *v1.GetPlanResponse {
	fleet, err := a.awaitSpread()
	a.result.Stragglers = slices.Concat(fleet.GetBehind(), fleet.GetUnreachable())
	if len(a.result.Stragglers) > 0 {
		a.say("These edges have not confirmed the change, and %s: %s.\n", consequence, someOf(a.result.Stragglers))
	} else if err != nil {
		a.say("Cannot tell how far the change has spread: %v.\n", plainError(err))
	}
	return fleet
}

// record brings the cluster's folder up to date, which makes the folders of added edges. With
// --api there may be no folder at hand; the next change that is made with one catches up.
func (a *admin) record(p *plan.Plan) error {
	if !a.hasFolder() {
		return nil
	}
	if a.doubt != nil { // Later commands believe the folder's plan.
		return a.doubt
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
		a.say("Made %s for the new node.\n", dir)
	}
	if len(made) > 0 {
		warnOfSigner(a.cmd, folder, pki.DefaultValidity)
	}
	a.result.NewFolders = append(a.result.NewFolders, made...)
	return nil
}

func (a *admin) hasFolder() bool { return a.to.api == "" || a.cmd.Flags().Changed("dir") }
