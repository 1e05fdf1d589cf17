package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/fsync"
)

// cachePath is where a service keeps a file for its next start.
func cachePath(name string) (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "headroom-gateway", name), err
}

// savedDirectory lets a service restart where it reaches too few nodes to believe. It then goes on as if it had never stopped.
type savedDirectory struct {
	seeds []string
	log   *slog.Logger
}

func (s savedDirectory) path() (string, error) {
	return cachePath(fmt.Sprintf("directory-%016x", xxh3.HashString(fmt.Sprint(s.seeds))))
}

func (s savedDirectory) openFleet(ctx context.Context, o client.FleetOptions) (*client.Fleet, error) {
	fleet, err := client.NewFleet(ctx, s.seeds, o)
	if status.Code(err) == codes.Unavailable {
		if o.Known = new(v1.Directory); s.read(o.Known) == nil && s.isCurrent(ctx, o) {
			s.log.Warn("beginning with the topology that the last run saved", "version", o.Known.Version, "cause", err)
			fleet, err = client.NewFleet(ctx, s.seeds, o)
		}
	}
	if err == nil {
		s.keep(ctx, fleet)
	}
	return fleet, err
}

// isCurrent reports whether some seed answers, and none knows better than the known directory. A newer one may revoke a key.
func (s savedDirectory) isCurrent(ctx context.Context, o client.FleetOptions) bool {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking sync.WaitGroup
	var confirmed, denied atomic.Bool
	for _, seed := range s.seeds {
		asking.Go(func() {
			c, err := client.New(seed, o.For(&client.Node{URL: seed}))
			if err != nil {
				return
			}
			defer c.Close()
			switch answer, err := c.Directory.GetDirectory(ctx, &v1.GetDirectoryRequest{Generation: o.Known.Generation, Version: o.Known.Version}); {
			case err != nil:
			case answer.Cluster == o.Known.Cluster && answer.Directory == nil:
				confirmed.Store(true)
			default:
				denied.Store(true)
			}
		})
	}
	asking.Wait()
	return confirmed.Load() && !denied.Load()
}

// keep saves the directory, and then again whenever it has changed, until ctx ends.
func (s savedDirectory) keep(ctx context.Context, fleet *client.Fleet) {
	d := fleet.Directory()
	if err := s.write(d.Message()); err != nil {
		s.log.Warn("cannot save the topology, so a restart will need several nodes in reach", "cause", err)
	}
	go func() {
		select {
		case <-d.Replaced():
			s.keep(ctx, fleet)
		case <-ctx.Done():
		}
	}()
}

func (s savedDirectory) read(d *v1.Directory) error {
	path, err := s.path()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return proto.Unmarshal(text, d)
}

func (s savedDirectory) write(d *v1.Directory) error {
	path, err := s.path()
	if err != nil {
		return err
	}
	text, err := proto.Marshal(d)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return fsync.WriteFile(path, text, 0o600)
}
