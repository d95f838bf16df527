package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/control/overview"
)

const (
	// pagesAtOnce bounds the pages that are on their way, and with them the memory used.
	pagesAtOnce = 8
	// homesPerCall keeps a request within a node's limits, and its work within the timeout.
	homesPerCall = 2048
)

// inParts makes a call for each part of a backup's homes, until one has to wait, and adds up the intakes.
func (c change) inParts(ctx context.Context, summary *kestrelv1.BackupSummary,
	call func(ctx context.Context, part *kestrelv1.BackupSummary, last bool) (*kestrelv1.Intake, error),
) (*kestrelv1.Intake, error) {
	var before kestrelv1.Intake
	for homes := summary.Homes; ; {
		part := &kestrelv1.BackupSummary{
			Fence: summary.Fence, RecoveryToken: summary.RecoveryToken, Partial: summary.Partial, Incarnation: summary.Incarnation,
			ClusterId: summary.ClusterId, Quotas: summary.Quotas, Homes: homes[:min(len(homes), homesPerCall)],
		}
		homes = homes[len(part.Homes):]
		callCtx, cancel := context.WithTimeout(ctx, c.timeout)
		intake, err := call(callCtx, part, len(homes) == 0)
		cancel()
		if err != nil || intake.Waiting != "" {
			return intake, err
		}
		intake.Homes, intake.AddedHomes = append(before.Homes, intake.Homes...), before.AddedHomes+intake.AddedHomes
		intake.Held, intake.HeldFor = append(before.Held, intake.Held...), append(before.HeldFor, intake.HeldFor...)
		intake.Superseded = append(before.Superseded, intake.Superseded...)
		intake.OtherEditions = append(before.OtherEditions, intake.OtherEditions...)
		if len(homes) == 0 {
			intake.Closed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(before.Closed, intake.Closed))))
			return intake, nil
		}
		// The other homes that this call found closed may be those of a later part.
		lost := func(name string) bool {
			return slices.ContainsFunc(part.Homes, func(home *kestrelv1.BackupHome) bool { return home.Lost && home.Name == name })
		}
		before.Homes, before.AddedHomes, before.OtherEditions = intake.Homes, intake.AddedHomes, intake.OtherEditions
		before.Held, before.HeldFor, before.Superseded = intake.Held, intake.HeldFor, intake.Superseded
		before.Closed = append(before.Closed, slices.DeleteFunc(intake.Closed, func(name string) bool { return !lost(name) })...)
	}
}

// fill sends the pages that begin says are lacking, until it says that none are. Its last line begins with what done makes of the
// last intake and of how many homes got pages, and ends with next.
func (c change) fill(ctx context.Context, file *backupfile.File, done func(*kestrelv1.Intake, int) string, next string,
	begin func(context.Context) (*kestrelv1.Intake, error),
) error {
	var intake *kestrelv1.Intake
	var opened []string
	filled, atOnce := map[string]bool{}, pagesAtOnce
	return c.follow(ctx, "", func(context.Context) (_ *kestrelv1.Progress, err error) {
		if intake.GetWaiting() == "" && len(intake.GetHomes()) > 0 {
			for _, home := range intake.Homes {
				filled[home.Name] = true
			}
			if err = c.sendPages(ctx, file, intake.Homes, atOnce); err != nil {
				// On a slow link, pages that share it may all run out of time.
				intake, atOnce = nil, max(1, atOnce/2)
				return nil, err
			}
			intake.Homes = nil
		} else if intake, err = begin(ctx); err != nil {
			return nil, err
		} else {
			opened = append(opened, intake.Opened...)
		}
		switch {
		case intake.Waiting != "":
			return &kestrelv1.Progress{Detail: intake.Waiting}, nil
		case len(intake.Homes) > 0:
			return &kestrelv1.Progress{Detail: "sending the pages of " + overview.Count(len(intake.Homes), "home")}, nil
		case len(intake.Held) > 0:
			cells := strings.Join(slices.Compact(slices.Sorted(slices.Values(intake.HeldFor))), " ")
			return &kestrelv1.Progress{Detail: "bring back or recover " + cells + ", and keep this salvage" + homesNote("These wait in it until then", intake.Held)}, nil
		}
		var earlier []string
		for _, home := range file.Summary.Homes {
			if !home.Lost && !filled[home.Name] && !slices.Contains(intake.Superseded, home.Name) {
				earlier = append(earlier, home.Name)
			}
		}
		detail := fmt.Sprintf("%s; new fences are above %d", done(intake, len(filled)), intake.Floor)
		if intake.AwaitsMore {
			detail += ". The file may not list every home, so unknown homes and lists across homes are refused until a restore from a whole backup, or 'admin open-home --unlisted'"
		}
		return &kestrelv1.Progress{Done: true, Detail: detail +
			homesNote("Served already, and left as they are now", earlier) + homesNote("Not in the backup, and opened empty", opened) +
			homesNote("Left to another recovery, which has them too", intake.Superseded) +
			homesNote("Closed until 'restore --home' fills them or 'admin open-home' gives up their records", intake.Closed) +
			homesNote("Still to do: run 'kestrel forget' with the recovered cells at these silent sites before they start again, or they may serve a retired cell", intake.SitesToWipe) + next}, nil
	})
}

func homesNote(what string, homes []string) string {
	if len(homes) == 0 {
		return ""
	}
	return ". " + what + ": " + strings.Join(homes, " ")
}

func (c change) sendPages(ctx context.Context, file *backupfile.File, homes []*kestrelv1.Intake_Home, atOnce int) error {
	lacking := map[string]*kestrelv1.Intake_Home{}
	for _, home := range homes {
		lacking[home.Name] = home
	}
	senders, ctx := errgroup.WithContext(ctx)
	senders.SetLimit(atOnce)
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
			if page.After != home.Installed && before != nil {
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
