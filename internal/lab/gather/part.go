package gather

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/host/names"
	"headroom/internal/lab/record"
)

const (
	// reachWait is how long the judge may be unreachable, as before it starts or in a partition.
	reachWait = 2 * time.Minute

	// workingEvery is how often a part that is not being timed tells the judge that it is still there.
	workingEvery = time.Second
)

// Part is one machine's side of a gathered run.
type Part struct {
	judge *url.URL
	name  string
	http  *http.Client

	first    reading        // The run's instants are based on this reading.
	endWatch func() reading // It stops the readings during the run, and returns the best recent one.
}

// NewPart prepares to talk to the judge at a URL. The name tells this part from the others.
func NewPart(judge, name string) (*Part, error) {
	u, err := url.Parse(judge)
	if err != nil || u.Scheme != "http" || u.Host == "" {
		return nil, fmt.Errorf("%q is not a judge's address, such as http://judge.example.net:7099", judge)
	}
	// A proxy would only blur the round trips.
	return &Part{judge: u, name: name, http: &http.Client{Transport: &http.Transport{DialContext: names.DialContext}}}, nil
}

// Arrive waits some time for the judge to listen, and then until half of the parts have come.
// It fails if the run has started.
func (p *Part) Arrive(ctx context.Context, wait time.Duration) error {
	_, err := p.askFor(ctx, wait, http.MethodPut, nil, "arrived", p.name)
	return err
}

// Working keeps the judge waiting for this part until stop is called. The context that it
// returns ends then, or as soon as the judge has started without the part.
func (p *Part) Working(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for tick := time.Tick(workingEvery); ; {
			select {
			case <-tick:
			case <-ctx.Done():
				return
			}
			_, err := p.askOnce(ctx, http.MethodPut, p.judge.JoinPath("working", p.name).String(), nil)
			if refusal := (refusalError{}); errors.As(err, &refusal) && refusal.status == http.StatusConflict {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// AwaitEnd returns when the judge waits for no more records, or is gone. Until then other parts
// may need this one's edges, to read their own back.
func (p *Part) AwaitEnd(ctx context.Context) {
	_, _ = p.askOnce(ctx, http.MethodGet, p.judge.JoinPath("end").String(), nil)
}

// Upload sends the part's record.
func (p *Part) Upload(ctx context.Context, rec *record.Record) error {
	var file bytes.Buffer
	if err := rec.Encode(&file); err != nil {
		return err
	}
	if file.Len() > MaxUploadBytes {
		return fmt.Errorf("the record is over the upload limit of %d MiB; run more parts", MaxUploadBytes>>20)
	}
	_, err := p.ask(ctx, http.MethodPut, file.Bytes(), "record", p.name)
	return err
}

func (p *Part) askTime(ctx context.Context, method string, path ...string) (unit.Time, error) {
	text, err := p.ask(ctx, method, nil, path...)
	if err != nil {
		return 0, err
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is not 'headroom judge --listen'", p.judge)
	}
	return unit.Time(n), nil
}

// refusalError is an answer that repeating the request would not change.
type refusalError struct {
	error
	status int
}

// ask repeats a request while the judge cannot be reached. All of them are safe to repeat.
func (p *Part) ask(ctx context.Context, method string, body []byte, path ...string) (string, error) {
	return p.askFor(ctx, reachWait, method, body, path...)
}

func (p *Part) askFor(ctx context.Context, wait time.Duration, method string, body []byte, path ...string) (string, error) {
	var deadline time.Time
	for {
		text, err := p.askOnce(ctx, method, p.judge.JoinPath(path...).String(), body)
		if deadline.IsZero() {
			deadline = time.Now().Add(wait)
		}
		if err == nil || errors.As(err, new(refusalError)) || ctx.Err() != nil || time.Now().After(deadline) {
			return text, err
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func (p *Part) askOnce(ctx context.Context, method, address string, body []byte) (string, error) {
	req, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return "", refusalError{error: err}
	}
	resp, err := p.http.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	if err == nil && resp.StatusCode != http.StatusOK {
		err = refusalError{fmt.Errorf("the judge at %s answered %s: %q", p.judge, resp.Status, strings.TrimSpace(string(text))), resp.StatusCode}
	}
	return string(text), err
}
