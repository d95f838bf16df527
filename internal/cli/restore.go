package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/backup"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/control/overview"
)

func init() { commands = append(commands, restoreCommand) }

type restoreOptions struct {
	generation     uint32
	region, ledger string
	homes          []string
	until          timeFlag
	dryRun         bool
	newLedger      bool
	withoutChanges bool
	partialChanges bool
	skipSpaceCheck bool
	// leftOut has the homes that a backup of one realm, or of none, only names.
	leftOut map[string]bool
}

// choose divides homes into those to restore and the others.
func (o *restoreOptions) choose(homes []*kestrelv1.BackupHome) (chosen, others []*kestrelv1.BackupHome) {
	for _, home := range homes {
		if len(o.homes) == 0 && !o.leftOut[home.Name] || slices.Contains(o.homes, home.Name) {
			chosen = append(chosen, home)
		} else {
			others = append(others, home)
		}
	}
	return chosen, others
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
	flags.Uint32Var(&options.generation, "generation", 0, "the generation of the new fences")
	flags.StringVar(&options.ledger, "ledger", "", "the `file` that lists spent generations (default: "+backupfile.LedgerName+" beside FILE, and in the identity's folder)")
	flags.BoolVar(&options.newLedger, "new-ledger", false, "go on without a ledger, since the generation is known to be unused")
	flags.StringVar(&options.region, "region", "", "the `region` for homes whose own the cluster lacks")
	flags.StringSliceVar(&options.homes, "home", nil, "restore only these `homes`")
	flags.BoolVar(&options.dryRun, "dry-run", false, "only check the file, the generation and the cluster")
	flags.BoolVar(&options.withoutChanges, "without-changes", false, "leave out what backup --follow has saved since FILE was taken")
	flags.BoolVar(&options.partialChanges, "partial-changes", false, "if what backup --follow has saved is damaged or cut short, restore it up to there")
	flags.BoolVar(&options.skipSpaceCheck, "skip-space-check", false, "begin even if the backup seems too large for the disks")
	flags.Var(&options.until, "until", "restore a followed backup as it was at this moment, such as 2027-01-10T04:40:00Z")
	command.MarkFlagsMutuallyExclusive("without-changes", "partial-changes", "until")
	requireFlags(command, "generation")
	return command
}

func (c change) restore(ctx context.Context, path string, options *restoreOptions) error {
	file, err := openWithChanges(path, options)
	if err != nil {
		return err
	}
	defer file.Close()
	summary := file.Summary
	for _, name := range options.homes {
		if !slices.ContainsFunc(summary.Homes, func(home *kestrelv1.BackupHome) bool { return home.Name == name }) {
			return usagef("%s has no home %q", path, name)
		}
	}
	if options.skipSpaceCheck {
		for _, home := range summary.Homes {
			home.StoredBytes = 0
		}
	}
	all := proto.CloneOf(summary)
	options.leftOut = map[string]bool{}
	for _, home := range summary.LeftOut {
		all.Homes, options.leftOut[home.Name] = append(all.Homes, home), true
	}
	whole := len(options.homes) == 0 && summary.GetRealm() == ""
	summary.Homes, _ = options.choose(summary.Homes)
	server := kestrelv1.NewBackupClient(c.Conn())
	begin := func(ctx context.Context) (*kestrelv1.Intake, error) {
		var before *kestrelv1.Intake
		return c.inParts(ctx, all, func(ctx context.Context, part *kestrelv1.BackupSummary, last bool) (_ *kestrelv1.Intake, err error) {
			var leftOut []*kestrelv1.BackupHome
			part.Homes, leftOut = options.choose(part.Homes)
			before, err = server.BeginRestore(ctx, &kestrelv1.BeginRestoreRequest{
				Source: file.Source, Summary: part, LeftOut: leftOut, Generation: options.generation, Region: options.region,
				DryRun: options.dryRun, Whole: last && whole, More: !last, EarlierBytes: before.GetBytes(),
			})
			return before, err
		})
	}

	dryRun := options.dryRun
	options.dryRun = true
	intake, err := begin(ctx)
	if err != nil {
		return err
	}
	if !intake.KnowsEditions && slices.ContainsFunc(summary.Homes, func(home *kestrelv1.BackupHome) bool { return home.Edition > 0 }) {
		return usagef("the node is of an earlier release: restore a followed backup through an upgraded node, or with that release's command")
	}
	if !intake.KnowsRealms && slices.ContainsFunc(all.Homes, func(home *kestrelv1.BackupHome) bool { return home.Realm != "" }) {
		return errNoRealms
	}
	if intake.AddedHomes > intake.RoomForHomes {
		return usagef("the backup adds %s, and the cluster has room for %d", overview.Count(int(intake.AddedHomes), "home"), intake.RoomForHomes)
	}
	if !options.newLedger {
		if err := checkLedgers(c.ledgers(path, options.ledger), summary, intake); err != nil {
			return err
		}
	}
	line := backupfile.Restore{Generation: options.generation, ClusterID: intake.ClusterId, Pending: intake.Incarnation}
	claim := func(entered, dryRun bool) error {
		return c.claimGeneration(path, options.ledger, line, entered, dryRun)
	}
	if err := claim(intake.Resumed, true); err != nil {
		return err
	}
	if dryRun {
		listed := map[string]bool{}
		for _, home := range summary.Homes {
			listed[home.Name] = true
		}
		what, but := describeRestore(summary, intake)
		detail := what + " can be restored" + but + homesNote("The backup lacks these, which would be opened empty",
			slices.DeleteFunc(intake.Opened, func(name string) bool { return listed[name] }))
		return c.printMessage(&kestrelv1.Progress{Done: true, Detail: detail}, "%s%s", warningLines(summary.Warnings), detail)
	}
	fmt.Fprint(c.command.ErrOrStderr(), warningLines(summary.Warnings))
	// The generation is written down before the cluster can grant a fence of it.
	if err := claim(intake.Resumed, false); err != nil {
		return err
	}
	options.dryRun = false
	entered := intake.Resumed
	next := ""
	if whole {
		next = ". Searches are flagged until the agents report again and you run 'kestrel report --forget-silent --all-sites'"
	}
	var refusal error
	done := func(intake *kestrelv1.Intake, filled int) string {
		what, but := describeRestore(summary, intake)
		if filled == 0 && but != "" {
			what, refusal = "nothing", codedError{exitRefused, errors.New("a restore overwrites no record, so this file's moment needs a new cluster")}
		}
		return "restored " + what + but
	}
	err = c.fill(ctx, file, done, next, func(ctx context.Context) (*kestrelv1.Intake, error) {
		intake, err := begin(ctx)
		if err == nil && !entered {
			err = claim(true, false)
			entered = err == nil
		}
		return intake, err
	})
	return cmp.Or(err, refusal)
}

// describeRestore counts the homes that are of the file's moment, and names any others.
func describeRestore(summary *kestrelv1.BackupSummary, intake *kestrelv1.Intake) (what, but string) {
	homes := slices.DeleteFunc(slices.Clone(summary.Homes), func(home *kestrelv1.BackupHome) bool {
		return slices.Contains(intake.OtherEditions, home.Name)
	})
	if len(intake.OtherEditions) > 0 {
		but = "; these homes stay as an earlier command restored them, from another moment of the backup: " + strings.Join(intake.OtherEditions, " ")
	}
	return fmt.Sprintf("%s from %s", countHomes(homes), summary.TakenAt), but
}

func ledgerBeside(backup string) string {
	return filepath.Join(filepath.Dir(backup), backupfile.LedgerName)
}

// checkLedgers refuses a restore if nothing would know of earlier ones. Backups of 0.4.0 and earlier had no ledger
// until their first restore, so one that shows no trace of that only gets a warning.
func checkLedgers(ledgers []string, summary *kestrelv1.BackupSummary, intake *kestrelv1.Intake) error {
	if intake.KnowsGenerations {
		return nil
	}
	generation := backup.Generation(summary.Fence)
	for _, ledger := range ledgers {
		if covers, err := backupfile.Covers(ledger, generation, summary); err != nil {
			return fmt.Errorf("the ledger of generations (see --ledger): %w", err)
		} else if covers {
			return nil
		}
	}
	const unknown = "no ledger says whether these records have been restored before, and a generation that is used twice repeats fences"
	if summary.WithLedger || generation > 0 || intake.FollowsRestores {
		return usagef("%s. Put it back as %s, or name it with --ledger. If it is lost, divide the highest fence that any device has seen by 2^44, "+
			"name a generation above that, and add --new-ledger", unknown, ledgers[0])
	}
	summary.Warnings = append(summary.Warnings, unknown)
	return nil
}

// ledgers lists the one that is named, or else two: one beside the backup, and one with the
// operator's identity, which also knows of restores from copies elsewhere.
func (c change) ledgers(backup, named string) []string {
	if named != "" || c.identity == "" {
		return []string{cmp.Or(named, ledgerBeside(backup))}
	}
	return []string{ledgerBeside(backup), filepath.Join(c.identity, backupfile.LedgerName)}
}

// claimGeneration does without the identity's ledger if that folder is read-only.
func (c change) claimGeneration(backup, ledger string, line backupfile.Restore, entered, dryRun bool) error {
	ledgers := c.ledgers(backup, ledger)
	err := backupfile.Claim(ledgers[0], line, entered, dryRun)
	if err == nil && len(ledgers) > 1 {
		err = backupfile.Claim(ledgers[1], line, entered, dryRun)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
			return nil
		}
	}
	if errors.Is(err, backupfile.ErrSpent) {
		return usagef("%w", err)
	} else if err != nil {
		return fmt.Errorf("the ledger of generations (see --ledger): %w", err)
	}
	return nil
}
