package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/shared/sleep"
)

// followRetry is the pause before a backup asks again for a feed that no node would give.
const followRetry = time.Second

// followBackup takes a backup unless it has been taken, and then saves every change beside it.
func followBackup(ctx context.Context, c *connection, path string) error {
	if _, err := os.Lstat(path + backupfile.ChangesSuffix); errors.Is(err, fs.ErrNotExist) {
		if err := startFollowing(ctx, c, path); err != nil {
			return err
		}
	}
	source, err := sourceOf(path)
	if err != nil {
		return err
	}
	changes, cursor, err := backupfile.ResumeChanges(path+backupfile.ChangesSuffix, source)
	if err != nil {
		return usagef("%w", err)
	}
	defer changes.Close()
	return whileSaving(ctx, changes.Sync, func(ctx context.Context) error {
		for {
			switch err := saveChanges(ctx, c, changes, cursor); {
			case errors.Is(err, client.ErrCompacted):
				return fmt.Errorf("%w. What has been saved can be restored; start a new backup", err)
			case !errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrDenied):
				return err
			default:
				fmt.Fprintf(c.command.ErrOrStderr(), "! no changes are being saved: %v\n", err)
				sleep.For(ctx, followRetry)
			}
		}
	})
}

// startFollowing gets a cursor before it takes the backup, so that no change lies between the two.
func startFollowing(ctx context.Context, c *connection, path string) error {
	cursor := client.Cursor{}
	for batch, err := range c.Feed(ctx, "", nil, client.FromNow()) {
		if err != nil {
			return err
		}
		if len(batch.Unreachable) > 0 {
			return fmt.Errorf("%w: home %s cannot be read", client.ErrRefused, batch.Unreachable[0])
		}
		cursor.Advance(batch)
		if caughtUp(batch) {
			break
		}
	}
	if err := takeBackup(ctx, c, path, &kestrelv1.ReadBackupRequest{WithChanges: true}); err != nil {
		return err
	}
	source, err := sourceOf(path)
	if err != nil {
		return err
	}
	return backupfile.StartChanges(path+backupfile.ChangesSuffix, source, cursor)
}

func sourceOf(path string) (uint64, error) {
	file, err := openBackup(path)
	if err != nil {
		return 0, err
	}
	return file.Source, file.Close()
}

var (
	savedBatchKinds = map[client.FeedKind]kestrelv1.FeedBatch_Kind{
		client.FeedChanges: kestrelv1.FeedBatch_CHANGES, client.FeedSnapshot: kestrelv1.FeedBatch_SNAPSHOT,
		client.FeedSynced: kestrelv1.FeedBatch_SYNCED, client.FeedProgress: kestrelv1.FeedBatch_PROGRESS,
	}
	savedChangeKinds = map[client.ChangeKind]kestrelv1.Change_Kind{
		client.Written: kestrelv1.Change_PUT, client.Deleted: kestrelv1.Change_DELETE, client.OwnerChanged: kestrelv1.Change_OWNER,
	}
)

func saveChanges(ctx context.Context, c *connection, changes *backupfile.Changes, cursor client.Cursor) error {
	for batch, err := range c.Feed(ctx, "", cursor) {
		if err != nil {
			return err
		}
		if batch.Kind == client.FeedStatus {
			_ = c.printBatch(batch) // The backup matters more than its report.
			continue
		}
		saved := &kestrelv1.FeedBatch{Kind: savedBatchKinds[batch.Kind], Home: batch.Home, Position: batch.Position}
		for _, change := range batch.Changes {
			r := change.Record
			saved.Changes = append(saved.Changes, &kestrelv1.Change{Kind: savedChangeKinds[change.Kind], Revision: change.Revision, Record: &kestrelv1.Record{
				Key: r.Key, Value: r.Value, Version: r.Version, Owner: r.Owner, Fence: uint64(r.Fence), Bundle: r.Bundle, Pool: r.Pool,
			}})
		}
		if err := changes.Append(saved); err != nil {
			return err
		}
		cursor.Advance(batch)
	}
	return nil
}

// openWithChanges is openBackup, but applies the changes that were saved beside the backup.
func openWithChanges(path string, without bool) (*backupfile.File, error) {
	base, err := openBackup(path)
	if err != nil || !base.Summary.WithChanges || without {
		return base, err
	}
	defer base.Close()
	scratch, err := os.MkdirTemp("", "kestrel-restore-")
	if err != nil {
		return nil, err
	}
	// The merged file lasts for as long as it is open.
	defer os.RemoveAll(scratch)
	merged := filepath.Join(scratch, "merged")
	if err := base.Merge(path+backupfile.ChangesSuffix, merged); err != nil {
		return nil, usagef("%w (--without-changes restores the backup as it was first taken)", err)
	}
	return openBackup(merged)
}
