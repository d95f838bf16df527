package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// savePeriod is how often a command that follows a feed saves how far it has got.
	savePeriod = 500 * time.Millisecond
	// With --once, a feed that has caught up waits for so many statuses to end on one with no home behind. On a slow link none comes.
	onceStatuses = 10
)

func init() { commands = append(commands, feedCommand) }

func feedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed PREFIX",
		Short: "Print a snapshot of the records under a prefix, in any homes, and then every change",
		Example: `  kestrel feed subscribers. --cursor subscribers.cursor --json
  kestrel feed '*/radios/' --from-now`,
		Args: cobra.ExactArgs(1),
	}
	file := &cursorFile{output: command.OutOrStdout}
	command.Flags().StringVar(&file.path, "cursor", "", "resume from this `file` if it exists, and keep it up to date with what has been printed")
	fromNow := command.Flags().Bool("from-now", false, "leave out the snapshot, unless there is a cursor to resume from")
	ownersOnly := command.Flags().Bool("owners-only", false, "print only owners, their addresses and deletions")
	once := command.Flags().Bool("once", false, "stop once every write from before the start has been printed")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if err := file.load(); err != nil {
			return usagef("--cursor: %w", err)
		}
		var options []client.FeedOption
		if *ownersOnly {
			options = append(options, client.OwnersOnly())
		}
		if *fromNow && len(file.cursor) == 0 {
			options = append(options, client.FromNow())
		}
		return whileSaving(ctx, nil, file.save, func(ctx context.Context) error {
			return printFeed(c, c.Feed(ctx, args[0], file.cursor, append(options, client.EveryStatus())...), file, *once)
		})
	})
}

func printFeed(c *connection, feed iter.Seq2[client.FeedBatch, error], file *cursorFile, once bool) error {
	var status client.FeedBatch
	sinceCaughtUp := 0
	for batch, err := range feed {
		if err != nil {
			return err
		}
		// The first status says that a feed from now has begun, so no restart may begin it again.
		if batch.Kind == client.FeedStatus && status.Kind == "" {
			if err := file.save(); err != nil {
				return err
			}
		}
		if batch.Kind != client.FeedStatus || !sameStatus(batch, status) {
			if err := c.printBatch(batch); err != nil {
				return err
			}
		}
		if file.advance(batch); batch.Kind == client.FeedStatus {
			status = batch
		}
		if batch.CaughtUp {
			sinceCaughtUp++
		}
		if once && (caughtUp(batch) || sinceCaughtUp > onceStatuses) {
			return nil
		}
	}
	if once && sinceCaughtUp == 0 {
		return fmt.Errorf("%w: the feed was stopped before it had caught up", client.ErrRefused)
	}
	return nil
}

// sameStatus reports whether two would be printed alike.
func sameStatus(a, b client.FeedBatch) bool {
	return a.Kind == b.Kind && a.Behind == b.Behind && slices.Equal(a.Unreachable, b.Unreachable)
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
	jsonRecord
}

func (c *connection) printBatch(batch client.FeedBatch) error {
	if batch.Kind == client.FeedStatus {
		return c.print(map[string]any{"kind": batch.Kind, "behind": batch.Behind, "unreachable": append([]string{}, batch.Unreachable...)},
			"status behind=%d unreachable=%s", batch.Behind, strings.Join(batch.Unreachable, ","))
	}
	object := struct {
		Kind       client.FeedKind `json:"kind"`
		Home       string          `json:"home"`
		Position   string          `json:"position"`
		Changes    []jsonChange    `json:"changes"`
		Relabelled []jsonRecord    `json:"relabelled,omitempty"`
	}{batch.Kind, batch.Home, batch.Position, []jsonChange{}, nil}
	var text strings.Builder
	for _, change := range batch.Changes {
		record, line := describeChange(change)
		object.Changes = append(object.Changes, jsonChange{change.Kind, change.Revision, record})
		if !c.json {
			fmt.Fprintf(&text, "\n  %d %s %s", change.Revision, change.Kind, line)
		}
	}
	for _, relabelled := range batch.Relabelled {
		record, line := describe(relabelled, false)
		object.Relabelled = append(object.Relabelled, record)
		fmt.Fprintf(&text, "\n  relabelled %s", line)
	}
	return c.print(object, "%s %s%s", batch.Kind, batch.Home, &text)
}

// cursorFile is a feed's cursor, which is kept in a file if it has a path.
type cursorFile struct {
	path string
	// output is where the batches have gone that the cursor covers.
	output func() io.Writer

	saving sync.Mutex
	saved  client.Cursor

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
	f.saving.Lock()
	defer f.saving.Unlock()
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
	if err := syncIfFile(f.output()); err != nil {
		return err
	}
	f.saved = cursor
	return renameio.WriteFile(f.path, append(data, '\n'), 0o644)
}

// syncIfFile keeps a power cut from leaving a cursor that is ahead of the output.
func syncIfFile(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
