package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/backup"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/control/overview"
)

// backupSilence is how long, beyond the timeout, a node may look for homes without sending any.
const backupSilence = 45 * time.Second

func init() { commands = append(commands, backupCommand) }

func backupCommand() *cobra.Command {
	request := &kestrelv1.ReadBackupRequest{}
	var follow bool
	var only scope
	command := clientCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save every record of a running cluster in a new file",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *connection, args []string) (err error) {
		if request.Realm, err = only.chosen(c.command); err != nil {
			return err
		}
		if follow {
			spoolOutput(c.command)
			return followBackup(ctx, c, args[0], request.Realm)
		}
		return takeBackup(ctx, c, args[0], request, nil)
	})
	command.Flags().BoolVar(&request.Salvage, "salvage", false, "read a cell that has no majority from its best replica, which may lack acknowledged writes")
	command.Flags().BoolVar(&follow, "follow", false, "go on until stopped, saving every change in FILE"+backupfile.ChangesSuffix+"; resume if that exists")
	command.MarkFlagsMutuallyExclusive("salvage", "follow")
	only.addFlags(command)
	return command
}

func takeBackup(ctx context.Context, c *connection, path string, request *kestrelv1.ReadBackupRequest, last func(source uint64) error) error {
	summary, err := saveBackup(ctx, c, path, request, last)
	if err != nil {
		return err
	}
	return c.printMessage(summary, "%ssaved %s in %s; the generation is %d",
		warningLines(summary.Warnings), countHomes(summary.Homes), path, backup.Generation(summary.Fence))
}

// saveBackup takes a last step, if there is one, before the file appears.
func saveBackup(ctx context.Context, c *connection, path string, request *kestrelv1.ReadBackupRequest, last func(source uint64) error,
) (summary *kestrelv1.BackupSummary, err error) {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, usagef("%w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := kestrelv1.NewBackupClient(c.Conn()).ReadBackup(ctx, request)
	if err != nil {
		return nil, err
	}
	err = backupfile.WriteAfter(path, func() (*kestrelv1.BackupFrame, error) {
		// A node that hangs must not hang a scheduled backup for ever.
		defer time.AfterFunc(c.timeout+backupSilence, cancel).Stop()
		frame, err := stream.Recv()
		if summary = frame.GetSummary(); summary != nil {
			if !sameScope(summary.Realm, request.Realm) {
				return nil, errNoRealms
			}
			// Without it a restore could not tell a first restore from a lost ledger. The backup is worth having even so.
			summary.WithLedger, summary.FinishedMs = true, time.Now().UnixMilli()+1
			if err := backupfile.NoteBackup(ledgerBeside(path), backup.Generation(summary.Fence), summary); err != nil {
				summary.Warnings = append(summary.Warnings, "the ledger beside the backup could not be written: "+err.Error())
			}
		}
		return frame, err
	}, last)
	if errors.Is(err, fs.ErrExist) {
		err = usagef("%w, and a backup replaces none", err)
	}
	return summary, err
}

// openBackup checks a whole file before anything is asked of a cluster.
func openBackup(path string) (*backupfile.File, error) {
	file, err := backupfile.Open(path)
	if err != nil {
		return nil, usagef("%w", err)
	}
	return file, nil
}

func countHomes(homes []*kestrelv1.BackupHome) string {
	records := 0
	for _, home := range homes {
		records += int(home.Records)
	}
	return fmt.Sprintf("%s of %s", overview.Count(records, "record"), overview.Count(len(homes), "home"))
}

func warningLines(warnings []string) string {
	var lines strings.Builder
	for _, warning := range warnings {
		fmt.Fprintln(&lines, "!", warning)
	}
	return lines.String()
}
