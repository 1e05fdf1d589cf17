package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
)

// optionWait outlasts a refill from a distant steward, and an election.
const optionWait = 2 * time.Second

// terms are the flags that reserve and modify share.
type terms struct {
	path, rate, group, wait string
	links, options          []string
}

func (t *terms) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&t.path, "path", "", "the `NAME` of one of the edge's paths")
	flags.StringSliceVar(&t.links, "links", nil, "a route given as `LINK,LINK,...` instead")
	flags.StringVar(&t.rate, "rate", "", "the `RATE`, such as 8Mbps")
	flags.StringVar(&t.group, "group", "", "share one stream with the edge's other reservations of this `NAME`")
	flags.StringArrayVar(&t.options, "option", nil, "a `CHOICE` of RATE, PATH@RATE or PATH@; repeat it, best first")
	flags.StringVar(&t.wait, "wait", "", "let the edge wait up to this `DURATION` for quota that is on its way (default "+optionWait.String()+" with several options)")
	cmd.MarkFlagsMutuallyExclusive("path", "links")
}

// request reads the flags. Its Kbps is zero without --rate.
func (t *terms) request() (*v1.ReserveRequest, error) {
	r := &v1.ReserveRequest{Path: t.path, Group: t.group}
	for _, link := range t.links {
		r.Links = append(r.Links, strings.TrimSpace(link))
	}
	var rateErr, waitErr error
	r.Kbps, rateErr = rateFlag("--rate", t.rate)
	r.Wait, waitErr = durationFlag("--wait", t.wait)
	for _, text := range t.options {
		at := strings.LastIndex(text, "@")
		kbps, err := rateFlag("--option", text[at+1:])
		if err != nil {
			return nil, usagef("%w; a choice is RATE, PATH@RATE, or PATH@ for a path alone", err)
		}
		r.Options = append(r.Options, &v1.Option{Path: text[:max(at, 0)], Kbps: kbps})
	}
	if t.wait == "" && len(r.Options) > 1 { // The client repeats only a rejection, and a lesser option is none.
		r.Wait = durationpb.New(optionWait)
	}
	return r, errors.Join(rateErr, waitErr)
}

func rateFlag(flag, text string) (uint32, error) {
	if text == "" {
		return 0, nil
	}
	kbps, err := topology.ParseCapacity(text)
	if err != nil {
		return 0, usagef("%s: %w", flag, err)
	}
	if kbps > math.MaxUint32 {
		return 0, usagef("%s: one reservation can be at most %s", flag, topology.FormatCapacity(math.MaxUint32))
	}
	return uint32(kbps), nil
}

func durationFlag(flag, text string) (*durationpb.Duration, error) {
	if text == "" {
		return nil, nil
	}
	d, err := topology.ParseDuration(text)
	if err != nil {
		return nil, usagef("%s: %w", flag, err)
	}
	return durationpb.New(d), nil
}

var reasonsInWords = map[v1.Reason]string{
	v1.Reason_REASON_LINK_FULL:        "it is full, as far as the edge knows",
	v1.Reason_REASON_QUOTA_ON_ITS_WAY: "the edge holds too little quota for it, and has asked for more",
	v1.Reason_REASON_CUT_OFF:          "the edge is cut off from its steward, and either has too little quota left or cannot grant so long a ttl",
	v1.Reason_REASON_CATCHING_UP:      "the edge is catching up after a start or a lost disk, and cannot admit this yet",
	v1.Reason_REASON_CLOCK_SUSPECT:    "the edge's clock disagrees with its peers'",
	v1.Reason_REASON_LINK_DOWN:        "it has been declared down",
	v1.Reason_REASON_KEPT:             "its room is owed to more important reservations that a cut has stranded, or to traffic that a planned outage will send there",
}

var limitsInWords = map[v1.Limit]string{
	v1.Limit_LIMIT_OWNER:  "the owner would hold more of it than the topology's owner_limit",
	v1.Limit_LIMIT_TENANT: "the tenant would hold more of it than its edge_limit",
	v1.Limit_LIMIT_EDGE:   "the memory or the log of the edge has no room for the change",
}

// whyRejected says what is the matter with a rejection's link.
func whyRejected(r *v1.Rejection) string {
	if r.EdgeTime != nil {
		return "the edge had just lost the end of its log, and the request had no madeAt to show that it was made after that"
	}
	why := cmp.Or(limitsInWords[r.GetLimit()], reasonsInWords[r.Reason], r.Reason.String())
	if r.Class != "" {
		why = classLimitInWords(r, why)
	}
	if r.GetAdvisory() {
		why += " (only as advice, under enforce: false)"
	}
	return why
}

// classLimitInWords is for a rejection in which a class's limit stood in the way, and not the whole link.
func classLimitInWords(r *v1.Rejection, why string) string {
	if r.Reason == v1.Reason_REASON_LINK_FULL {
		return "the request would exceed the limit of class " + printable(r.Class) + ", which may use only a share of the link (its up_to)"
	}
	return why + ", under the limit of class " + printable(r.Class)
}

// decide puts a Reserve, a Modify or an Extend to the edge that the command line names, and prints
// the answer. All three answer alike in JSON.
func decide(cmd *cobra.Command, to *target, id string, wait *durationpb.Duration, call func(context.Context, *client.Client) (*v1.Reservation, error)) error {
	edge, err := to.oneEdge()
	if err != nil {
		return err
	}
	defer edge.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), callTimeout+max(wait.AsDuration(), 0))
	defer cancel()
	out := cmd.OutOrStdout()

	reservation, err := call(ctx, edge.Client)
	if rejected, ok := errors.AsType[*client.RejectedError](err); ok {
		rejection, err := explainRejection(rejected)
		if to.json {
			err = errors.Join(err, printMessage(out, &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: rejection}}))
		}
		return err
	}
	switch {
	case client.MayHaveTakenEffect(err):
		return fmt.Errorf("%w; to be sure of the outcome, repeat the command with the ID %s", plainError(err), printable(id))
	case err != nil:
		return plainError(err)
	case to.json:
		return printMessage(out, &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: reservation}})
	}
	return printReservation(out, reservation)
}

// explainRejection returns a rejection as the API gives it, and in words.
func explainRejection(rejected *client.RejectedError) (*v1.Rejection, error) {
	rejection := &v1.Rejection{Reason: rejected.Reason, Link: rejected.Link, Class: rejected.Class}
	where := " at link " + printable(rejected.Link)
	hint := fmt.Sprintf("'headroom link %s' shows who holds it", topology.ShellWord(printable(rejected.Link)))
	switch {
	case rejected.Reason == v1.Reason_REASON_OVER_LIMIT:
		rejection.Limit, hint = &rejected.Limit, "'headroom list' shows what is held"
	case rejected.Link == "":
		where, hint = "", "'headroom status EDGE' shows what it is waiting for"
	}
	advice := "The rate is above its whole capacity or limit, so it can never fit"
	if !rejected.NeverFits() {
		advice, rejection.RetryAfter = fmt.Sprint("Try again after ", rejected.RetryAfter.Round(time.Millisecond)), durationpb.New(rejected.RetryAfter)
	}
	if rejected.Advisory {
		rejection.Advisory = new(true)
	}
	if rejected.EarlierMayBeLive {
		rejection.EarlierMayBeLive = new(true)
		hint += ". An earlier attempt with this id may still be live, so repeat the command or release the id"
	}
	return rejection, fmt.Errorf("rejected%s: %s. %s; %s", where, whyRejected(rejection), advice, hint)
}
