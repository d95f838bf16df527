package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

// savePeriod is how often a command that follows a feed saves how far it has got.
const savePeriod = 500 * time.Millisecond

func init() { commands = append(commands, feedCommand) }

func feedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed PREFIX",
		Short: "Print a snapshot of the records under a prefix, in any homes, and then every change",
		Example: `  kestrel feed subscribers. --cursor subscribers.cursor --json
  kestrel feed '*/radios/' --from-now`,
		Args: cobra.ExactArgs(1),
	}
	file := &cursorFile{}
	command.Flags().StringVar(&file.path, "cursor", "", "resume from this `file` if it exists, and keep it up to date with what has been printed")
	fromNow := command.Flags().Bool("from-now", false, "leave out the snapshot, unless there is a cursor to resume from")
	once := command.Flags().Bool("once", false, "stop as soon as every home has caught up")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if err := file.load(); err != nil {
			return usagef("--cursor: %w", err)
		}
		var options []client.FeedOption
		if *fromNow && len(file.cursor) == 0 {
			options = append(options, client.FromNow())
		}
		return whileSaving(ctx, nil, file.save, func(ctx context.Context) error {
			for batch, err := range c.Feed(ctx, args[0], file.cursor, options...) {
				if err != nil {
					return err
				}
				if err := c.printBatch(batch); err != nil {
					return err
				}
				file.advance(batch)
				if *once && caughtUp(batch) {
					return nil
				}
			}
			if *once {
				return fmt.Errorf("%w: the feed was stopped before it had caught up", client.ErrRefused)
			}
			return nil
		})
	})
}

func caughtUp(batch client.FeedBatch) bool {
	return batch.Kind == client.FeedStatus && batch.Behind == 0
}

// whileSaving calls save beside follow in each savePeriod and whenever that is due, and once more after it.
func whileSaving(ctx context.Context, due sleep.Signal, save func() error, follow func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	saving, ctx := errgroup.WithContext(ctx)
	saving.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-due:
			case <-time.After(savePeriod):
			}
			if err := save(); err != nil {
				return err
			}
		}
	})
	err := follow(ctx)
	stop()
	if unsaved := saving.Wait(); unsaved != nil {
		return unsaved
	}
	return errors.Join(err, save())
}

type jsonChange struct {
	Event    client.ChangeKind `json:"event"`
	Revision uint64            `json:"revision"`
	// Relabelled marks an owner event in which only the pool or the bundle has changed.
	Relabelled bool `json:"relabelled,omitempty"`
	jsonRecord
}

func (c *connection) printBatch(batch client.FeedBatch) error {
	if batch.Kind == client.FeedStatus {
		return c.print(map[string]any{"kind": batch.Kind, "behind": batch.Behind, "unreachable": append([]string{}, batch.Unreachable...)},
			"status behind=%d unreachable=%s", batch.Behind, strings.Join(batch.Unreachable, ","))
	}
	object := struct {
		Kind     client.FeedKind `json:"kind"`
		Home     string          `json:"home"`
		Position string          `json:"position"`
		Changes  []jsonChange    `json:"changes"`
	}{batch.Kind, batch.Home, batch.Position, []jsonChange{}}
	var text strings.Builder
	for _, change := range batch.Changes {
		record, line := describe(change.Record, change.Kind == client.Written)
		object.Changes = append(object.Changes, jsonChange{change.Kind, change.Revision, change.Relabelled, record})
		if !c.json {
			fmt.Fprintf(&text, "\n  %d %s %s", change.Revision, change.Kind, line)
		}
	}
	return c.print(object, "%s %s%s", batch.Kind, batch.Home, &text)
}

// cursorFile is a feed's cursor, which is kept in a file if it has a path.
type cursorFile struct {
	path  string
	saved client.Cursor

	mu     sync.Mutex
	cursor client.Cursor
}

func (f *cursorFile) load() error {
	f.cursor = client.Cursor{}
	if f.path == "" {
		return nil
	}
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return renameio.WriteFile(f.path, []byte("{}\n"), 0o644)
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &f.saved); err != nil {
		return fmt.Errorf("%s is not a cursor: %w", f.path, err)
	}
	maps.Copy(f.cursor, f.saved)
	return nil
}

func (f *cursorFile) advance(batch client.FeedBatch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cursor.Advance(batch)
}

func (f *cursorFile) save() error {
	f.mu.Lock()
	cursor := maps.Clone(f.cursor)
	f.mu.Unlock()
	if f.path == "" || maps.Equal(cursor, f.saved) {
		return nil
	}
	data, err := json.Marshal(cursor)
	if err != nil {
		return err
	}
	f.saved = cursor
	return renameio.WriteFile(f.path, append(data, '\n'), 0o644)
}
