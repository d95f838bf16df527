package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/control/overview"
)

// homesAtOnce bounds the homes whose pages are on their way, and with them the memory used.
const homesAtOnce = 8

func init() { commands = append(commands, restoreCommand) }

type restoreOptions struct {
	request kestrelv1.BeginRestoreRequest
	ledger  string
	homes   []string
}

func restoreCommand() *cobra.Command {
	options := &restoreOptions{}
	command := changeCommand(&cobra.Command{
		Use:   "restore FILE --generation N",
		Short: "Fill a new cluster's empty homes from a backup",
		Long: `Fill a new cluster's empty homes from a backup. Stop the old cluster first.

Fences stay rising only if N is above the generation of every cluster that has ever served these
records: 1 for the first restore, and one more for each after it, from whichever backup.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, c change, args []string) error { return c.restore(ctx, args[0], options) })
	flags := command.Flags()
	flags.Uint32Var(&options.request.Generation, "generation", 0, "the generation of the new fences")
	flags.StringVar(&options.ledger, "ledger", "", "the `file` that lists spent generations (default: "+backupfile.LedgerName+" beside FILE)")
	flags.StringVar(&options.request.Region, "region", "", "the `region` for homes whose own the cluster lacks")
	flags.StringSliceVar(&options.homes, "home", nil, "restore only these `homes`")
	flags.BoolVar(&options.request.DryRun, "dry-run", false, "only check the file, the generation and the cluster")
	requireFlags(command, "generation")
	return command
}

func (c change) restore(ctx context.Context, path string, options *restoreOptions) error {
	file, err := openBackup(path)
	if err != nil {
		return err
	}
	defer file.Close()
	request, summary := &options.request, file.Summary
	request.Source, request.Summary, request.Whole = file.Source, summary, len(options.homes) == 0
	for _, name := range options.homes {
		if !slices.ContainsFunc(summary.Homes, func(home *kestrelv1.BackupHome) bool { return home.Name == name }) {
			return usagef("%s has no home %q", path, name)
		}
	}
	if len(options.homes) > 0 {
		summary.Homes = slices.DeleteFunc(summary.Homes, func(home *kestrelv1.BackupHome) bool { return !slices.Contains(options.homes, home.Name) })
	}
	if options.ledger == "" {
		options.ledger = filepath.Join(filepath.Dir(path), backupfile.LedgerName)
	}
	begin := func(ctx context.Context) (*kestrelv1.Intake, error) {
		return kestrelv1.NewBackupClient(c.Conn()).BeginRestore(ctx, request)
	}

	// The generation is written down before the cluster can grant a fence of it.
	dryRun := request.DryRun
	request.DryRun = true
	checkCtx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	intake, err := begin(checkCtx)
	if err != nil {
		return err
	}
	line := backupfile.Restore{Generation: request.Generation, ClusterID: intake.ClusterId, Pending: intake.Incarnation}
	if err := claimGeneration(options.ledger, line, intake.Resumed, dryRun); err != nil {
		return err
	}
	what := fmt.Sprintf("%s from %s", countHomes(summary.Homes), summary.TakenAt)
	if dryRun {
		return c.printMessage(&kestrelv1.Progress{Done: true, Detail: what}, "%s%s can be restored", warningLines(summary.Warnings), what)
	}
	request.DryRun = false
	entered := intake.Resumed
	return c.fill(ctx, file, "restored "+what, func(ctx context.Context) (*kestrelv1.Intake, error) {
		intake, err := begin(ctx)
		if err == nil && !entered {
			err = claimGeneration(options.ledger, line, true, false)
			entered = err == nil
		}
		return intake, err
	})
}

func claimGeneration(ledger string, line backupfile.Restore, entered, dryRun bool) error {
	err := backupfile.Claim(ledger, line, entered, dryRun)
	if errors.Is(err, backupfile.ErrSpent) {
		return usagef("%w", err)
	} else if err != nil {
		return fmt.Errorf("the ledger of generations (see --ledger): %w", err)
	}
	return nil
}

// fill sends the pages that begin says are lacking, until it says that none are.
func (c change) fill(ctx context.Context, file *backupfile.File, done string, begin func(context.Context) (*kestrelv1.Intake, error)) error {
	var intake *kestrelv1.Intake
	return c.follow(ctx, "", func(callCtx context.Context) (_ *kestrelv1.Progress, err error) {
		if len(intake.GetHomes()) > 0 {
			if err = c.sendPages(ctx, file, intake.Homes); err != nil {
				intake = nil
				return nil, err
			}
			intake.Homes = nil
		} else if intake, err = begin(callCtx); err != nil {
			return nil, err
		}
		switch {
		case intake.Waiting != "":
			return &kestrelv1.Progress{Detail: intake.Waiting}, nil
		case len(intake.Homes) > 0:
			return &kestrelv1.Progress{Detail: "sending the pages of " + overview.Count(len(intake.Homes), "home")}, nil
		}
		detail := fmt.Sprintf("%s; new fences are above %d", done, intake.Floor)
		if len(intake.Closed) > 0 {
			detail += ". Closed until 'restore --home' fills them or 'admin open-home' gives up their records: " + strings.Join(intake.Closed, " ")
		}
		return &kestrelv1.Progress{Done: true, Detail: detail}, nil
	})
}

func (c change) sendPages(ctx context.Context, file *backupfile.File, homes []*kestrelv1.Intake_Home) error {
	lacking := map[string]*kestrelv1.Intake_Home{}
	for _, home := range homes {
		lacking[home.Name] = home
	}
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(homesAtOnce)
	// A page waits for the one before it in its home.
	var previous chan struct{}
	err := file.Pages(func(page *kestrelv1.BackupPage) error {
		home := lacking[page.Home]
		if home == nil || page.After < home.Installed {
			return nil
		}
		before, sent := previous, make(chan struct{})
		previous = sent
		senders.Go(func() error {
			defer close(sent)
			if page.After != home.Installed {
				<-before
			}
			ctx, cancel := context.WithTimeout(ctx, c.timeout)
			defer cancel()
			_, err := kestrelv1.NewBackupClient(c.Conn()).RestorePage(ctx, &kestrelv1.RestorePageRequest{Source: file.Source, Home: home, Page: page})
			return err
		})
		return ctx.Err()
	})
	return cmp.Or(senders.Wait(), err)
}
