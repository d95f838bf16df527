package launch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"example.com/kestrel/internal/shared/sleep"
)

const (
	readyInterval = 50 * time.Millisecond
	probeTimeout  = 2 * time.Second
	logTailBytes  = 2 << 10
)

// WaitReady returns once /readyz has passed on each of the sites, or on all if none is given.
// It fails at once for a node that is not running.
func (c *Cluster) WaitReady(ctx context.Context, sites ...*Site) error {
	if len(sites) == 0 {
		sites = c.Sites
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return each(sites, func(site *Site) error {
		err := site.waitReady(ctx)
		if err != nil {
			cancel(err)
		}
		return err
	})
}

func (s *Site) waitReady(ctx context.Context) error {
	var problem error
	for {
		err := s.probe(ctx)
		switch {
		case !s.Running():
			return fmt.Errorf("node %s is not running; %s ends:\n%s", s.Name, s.LogFile, s.LogTail())
		case err == nil:
			return nil
		case problem == nil || ctx.Err() == nil:
			problem = err
		}
		if !sleep.For(ctx, readyInterval) {
			return fmt.Errorf("node %s is not ready (%w): %w", s.Name, problem, context.Cause(ctx))
		}
	}
}

func (s *Site) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.HTTP+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := s.cluster.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(response.Body)
	return fmt.Errorf("%s", bytes.TrimSpace(reason))
}

// LogTail is the end of the node's log.
func (s *Site) LogTail() string {
	log, err := os.ReadFile(s.LogFile)
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(log[max(0, len(log)-logTailBytes):]))
}
