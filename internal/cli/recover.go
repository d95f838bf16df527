package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
)

// vigilTime is how long, beyond the timeout, a node may have a cell watched before it gives a plan.
const vigilTime = 25 * time.Second

type recoverOptions struct{ confirm, save, to string }

func recoverCellCommand() *cobra.Command {
	var options recoverOptions
	command := changeCommand(&cobra.Command{
		Use:   "recover-cell CELL... [--confirm TOKEN --save FILE]",
		Short: "Give up cells whose majorities are gone for good, and salvage their homes",
		Long: `Give up cells whose majorities are gone for good, and salvage their homes into another cell.
Every cell that is not named must answer.

Acknowledged writes may be lost. Without --confirm, the command only shows what it would do,
after it has watched the cells for 12 s.`,
		Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, c change, args []string) error { return c.recoverCells(ctx, args, options) })
	flags := command.Flags()
	flags.StringVar(&options.confirm, "confirm", "", "go ahead with the plan that printed this `token`")
	flags.StringVar(&options.save, "save", "", "the new `file` that keeps the salvage; a recovery that is cut short resumes from it")
	flags.StringVar(&options.to, "to", "", "the `cell or region` that takes the homes that are not served yet (default: the nearest with room)")
	command.MarkFlagsRequiredTogether("confirm", "save")
	return command
}

func (c change) recoverCells(ctx context.Context, cells []string, options recoverOptions) error {
	cell, others := cells[0], cells[1:]
	server := kestrelv1.NewBackupClient(c.Conn())
	makePlan := func() (*kestrelv1.RecoveryPlan, error) {
		ctx, cancel := context.WithTimeout(ctx, c.timeout+vigilTime)
		defer cancel()
		return server.PlanRecovery(ctx, &kestrelv1.PlanRecoveryRequest{Cell: cell, OtherCells: others})
	}
	if options.confirm == "" {
		plan, err := makePlan()
		if err != nil {
			return err
		}
		return c.printMessage(plan, "%s", describePlan(cells, plan))
	}
	if _, err := os.Stat(options.save); errors.Is(err, fs.ErrNotExist) {
		// This node may not be the one that has watched the cell.
		plan, err := makePlan()
		if err != nil {
			return err
		}
		if plan.Retired {
			return codedError{exitRefused, fmt.Errorf("%s is retired, and %s does not exist: name the file that the recovery saved. "+
				"If it is lost, use restore --home or admin open-home for each home that status names", cell, options.save)}
		}
		if _, err := saveBackup(ctx, c.connection, options.save, &kestrelv1.ReadBackupRequest{Cell: cell, OtherCells: others}, nil); err != nil {
			return err
		}
	}
	file, err := openBackup(options.save)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.Summary.RecoveryToken != options.confirm {
		return codedError{exitRefused, fmt.Errorf("the salvage in %s is not that of plan %s: look at the plan again, and name a new file", options.save, options.confirm)}
	}
	done := func(*kestrelv1.Intake, int) string { return "recovered " + countHomes(file.Summary.Homes) }
	return c.fill(ctx, file, done, "", func(ctx context.Context) (*kestrelv1.Intake, error) {
		intake, err := c.inParts(ctx, file.Summary, func(ctx context.Context, part *kestrelv1.BackupSummary, _ bool) (*kestrelv1.Intake, error) {
			return server.RetireCell(ctx, &kestrelv1.RetireCellRequest{Cell: cell, OtherCells: others, Source: file.Source, Summary: part, To: options.to})
		})
		// Two commands that name different targets must not take the homes from each other for ever.
		if err == nil && intake.Waiting == "" {
			options.to = ""
		}
		return intake, err
	})
}

func openHomeCommand() *cobra.Command {
	request := &kestrelv1.OpenHomeRequest{}
	command := clientCommand(&cobra.Command{
		Use:   "open-home HOME",
		Short: "Serve a home empty that is closed until its lost records are restored",
		Args: func(command *cobra.Command, args []string) error {
			if request.Unlisted {
				return cobra.ExactArgs(0)(command, args)
			}
			return cobra.ExactArgs(1)(command, args)
		},
	}, func(ctx context.Context, c *connection, args []string) error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		open := "the cluster awaits no homes but those that it lists"
		if !request.Unlisted {
			request.Home, open = args[0], "home "+args[0]+" is open"
		}
		if _, err := kestrelv1.NewBackupClient(c.Conn()).OpenHome(ctx, request); err != nil {
			return adminError(err)
		}
		return c.printMessage(&kestrelv1.Progress{Done: true, Detail: open}, "%s", open)
	})
	command.Flags().BoolVar(&request.Unlisted, "unlisted", false, "in place of HOME, give up the homes that no restored file has listed")
	return command
}

func describePlan(cells []string, plan *kestrelv1.RecoveryPlan) string {
	names, is, has, it := strings.Join(cells, " "), "is", "has", "it"
	if len(cells) > 1 {
		is, has, it = "are", "have", "them"
	}
	if plan.Retired {
		return fmt.Sprintf("%s %s retired. If the recovery was cut short, repeat that command.", names, is)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s no majority. Recovery retires %s for ever, and saves %s:\n", names, has, it, countHomes(plan.Homes))
	for _, home := range plan.Homes {
		fmt.Fprintf(&text, "  %s: %s\n", home.Name, overview.Count(int(home.Records), "record"))
	}
	text.WriteString(warningLines(plan.Warnings))
	if len(plan.SilentSites) > 0 {
		fmt.Fprintf(&text, `Silent sites: %s. If they can come back, bring them back instead: then nothing is lost.
Otherwise, Kestrel cannot check these two steps:
  1. Stop them before you confirm. If they are only cut off, a cell may still be serving there.
  2. Run 'kestrel forget CELL...' at each before it starts again. Started while cut off, they would serve the old homes.
`, strings.Join(plan.SilentSites, " "))
	}
	fmt.Fprintf(&text, "Nothing has changed. To go ahead, add: --confirm %s --save FILE", plan.Token)
	return text.String()
}
