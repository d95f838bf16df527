package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/shared/sleep"
)

// followRetry is the pause before a backup asks again for a feed that no node would give.
const followRetry = time.Second

// followBackup takes a backup unless it has been taken, and then saves every change beside it.
func followBackup(ctx context.Context, c *connection, path string, realm *string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := startFollowing(ctx, c, path, realm); err != nil {
			return err
		}
	}
	source, err := sourceOf(path, realm)
	if err != nil {
		return err
	}
	changes, cursor, err := backupfile.ResumeChanges(path+backupfile.ChangesSuffix, source)
	if errors.Is(err, fs.ErrNotExist) {
		return usagef("%s already exists without a file of changes, and a backup replaces none", path)
	} else if err != nil {
		return usagef("%w", err)
	}
	defer changes.Close()
	status := newSavedStatus(func(batch client.FeedBatch) { _ = c.printBatch(batch) }) // The backup matters more than its report.
	defer status.stop()
	return whileSaving(ctx, status.due, func() error { return status.after(changes.Sync) }, func(ctx context.Context) error {
		for {
			switch err := saveChanges(c.Feed(ctx, "", cursor, backupFeed(realm)...), changes, cursor, status); {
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
func startFollowing(ctx context.Context, c *connection, path string, realm *string) error {
	changes, err := backupfile.BeginChanges(path + backupfile.ChangesSuffix)
	if err != nil {
		return usagef("%w", err)
	}
	defer changes.Close()
	cursor, err := startingCursor(c.Feed(ctx, "", nil, backupFeed(realm, client.FromNow())...), time.Now().Add(c.timeout))
	if err != nil {
		return err
	}
	began := time.Now()
	return takeBackup(ctx, c, path, &kestrelv1.ReadBackupRequest{WithChanges: true, Realm: realm}, func(source uint64) error { return changes.Start(source, cursor, began) })
}

// startingCursor reads a feed from now until its homes have positions, and drops its changes, which the backup will have.
func startingCursor(feed iter.Seq2[client.FeedBatch, error], giveUp time.Time) (client.Cursor, error) {
	cursor, homes := client.Cursor{}, 0
	for batch, err := range feed {
		if err != nil {
			return nil, err
		}
		// A home without a position gets a snapshot once it can be read. The backup itself refuses, unless that home is only closed.
		if len(batch.Unreachable) > 0 && time.Now().After(giveUp) {
			break
		}
		// A home that has just been added must begin its snapshot again, or the rest of that would replace all the backup has of it.
		if batch.Kind != client.FeedSnapshot {
			cursor.Advance(batch)
		}
		// On a link that is slower than the writes, the feed never catches up.
		homes = max(homes, len(batch.Message().GetFromNowHomes()))
		if caughtUp(batch) || homes > 0 && len(cursor) >= homes {
			break
		}
	}
	return cursor, nil
}

func sourceOf(path string, realm *string) (uint64, error) {
	file, err := openBackup(path)
	if err != nil {
		return 0, err
	}
	if !sameScope(file.Summary.Realm, realm) {
		return 0, errors.Join(usagef("%s was taken with another --realm or --without-realms: resume it as it was begun", path), file.Close())
	}
	return file.Source, file.Close()
}

func saveChanges(feed iter.Seq2[client.FeedBatch, error], changes *backupfile.Changes, cursor client.Cursor, status *savedStatus) error {
	for batch, err := range feed {
		if err != nil {
			return err
		}
		if caughtUp(batch) {
			changes.Date(batch.AsOf)
		}
		if batch.Kind == client.FeedStatus {
			status.received(batch, len(cursor))
			continue
		}
		batch.Message().ReceivedMs = time.Now().UnixMilli() + 1
		if err := changes.Append(batch.Message()); err != nil {
			return err
		}
		cursor.Advance(batch)
	}
	return nil
}

// openWithChanges is openBackup, but applies the changes that were saved beside the backup.
func openWithChanges(path string, options *restoreOptions) (*backupfile.File, error) {
	if !options.until.IsZero() {
		return openMoment(path, backupfile.Moment{At: options.until.Time})
	}
	base, err := openBackup(path)
	if err != nil || !base.Summary.WithChanges || options.withoutChanges {
		return base, err
	}
	defer base.Close()
	file, err := base.Merge(path+backupfile.ChangesSuffix, options.partialChanges)
	if errors.Is(err, backupfile.ErrPartial) {
		return nil, usagef("%w (--partial-changes restores those that are left)", err)
	} else if err != nil {
		return nil, usagef("%w (--without-changes restores the backup as it was first taken)", err)
	}
	// The changes may grow between two tries. It is the same restore even so, and each home's edition says whether that has changed.
	file.Source = base.Source
	return file, nil
}
