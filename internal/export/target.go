package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"strings"
	"time"
)

// targetTimeout is how long a target may leave an event unanswered.
const targetTimeout = 10 * time.Second

// Target takes events. Its name shows no secret. It is safe for concurrent use.
type Target interface {
	// Deliver returns how many of the first events the target has taken, which is all unless there is an error.
	Deliver(ctx context.Context, events []Event) (taken int, _ error)
	// Settle makes all that has been taken outlast this machine's loss of power, unless the target is forgetful.
	Settle() error
	Close()
	fmt.Stringer
}

// TargetOptions are what OpenTarget needs beside an address.
type TargetOptions struct {
	Stdout     io.Writer
	Batch      int    // A webhook has asked for batches of up to so many events. Zero means single events.
	Credential string // This file has a webhook's bearer token, or NATS credentials. It may be empty.
	Log        *slog.Logger
}

// OpenTarget checks an address, which is "-" or a URL. It connects to nothing.
func OpenTarget(address string, o TargetOptions) (Target, error) {
	address = strings.TrimSpace(address)
	u, err := url.Parse(address)
	if err != nil {
		return nil, errors.New("the target is not a valid URL; a password or path with special characters needs percent-encoding") // The error would show the password.
	}
	isWebhook := u.Scheme == "http" || u.Scheme == "https"
	switch {
	case o.Batch < 0, o.Batch > 0 && !isWebhook:
		return nil, errors.New("--batch is a number of events, and only for a webhook")
	case address == "-" && o.Credential != "":
		return nil, errors.New("standard output takes no credential")
	case address == "-":
		return newLines(o.Stdout), nil
	case !isWebhook && u.Scheme != "nats" && u.Scheme != "tls", u.Hostname() == "":
		return nil, errors.New("the target must be - for standard output, nats://HOST[:PORT][/SUBJECT], or a webhook's http:// or https:// URL")
	case isWebhook:
		return newWebhook(u, o)
	}
	return newJetStream(u, o)
}

// nameOf leaves out all but the host, since a webhook's path or query is often its secret.
func nameOf(u *url.URL) string { return u.Scheme + "://" + u.Host }
