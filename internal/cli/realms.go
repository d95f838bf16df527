package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/replica"
)

var errNoRealms = codedError{exitRefused, errors.New("realms need format 8: upgrade every node, and run `kestrel admin finish-upgrade`")}

// homeCommand is add-home or add-space, whose arguments are a name and perhaps a region.
func homeCommand(command *cobra.Command, request *kestrelv1.AddHomeRequest) *cobra.Command {
	command = changeCommand(command, func(ctx context.Context, c change, args []string) error {
		if request.Home = args[0]; len(args) > 1 {
			request.Region = args[1]
		}
		if c.command.Flags().Changed("realm") {
			if err := c.checkRealm(ctx, request.Realm); err != nil {
				return err
			}
		}
		return c.follow(ctx, "", func(ctx context.Context) (*kestrelv1.Progress, error) { return c.admin.AddHome(ctx, request) })
	})
	command.Flags().StringVar(&request.Realm, "realm", "", "keep the records in the regions of this `realm`, for ever")
	command.Flags().BoolVar(&request.Force, "force", false, "go ahead even if they would not survive the loss of one of the realm's regions")
	return command
}

// checkRealm refuses what would silently make homes of no realm: an empty name, or a node of a release that ignores it.
func (c change) checkRealm(ctx context.Context, realm string) error {
	if realm == "" {
		return usagef("--realm needs a name")
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	status, err := c.admin.Status(ctx, &kestrelv1.StatusRequest{})
	if err == nil && replica.Format(status.Format) < replica.Format080 {
		return errNoRealms
	}
	return adminError(err)
}

// scope is the homes that a backup is of.
type scope struct {
	realm         string
	withoutRealms bool
}

func (s *scope) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&s.realm, "realm", "", "save only the homes of this `realm`, through a node inside it")
	command.Flags().BoolVar(&s.withoutRealms, "without-realms", false, "save only the homes of no realm")
	command.MarkFlagsMutuallyExclusive("realm", "without-realms")
}

// chosen is as in ReadBackupRequest.
func (s *scope) chosen(command *cobra.Command) (*string, error) {
	switch {
	case command.Flags().Changed("realm") && s.realm == "":
		return nil, usagef("--realm needs a name")
	case s.realm == "" && !s.withoutRealms:
		return nil, nil
	}
	return &s.realm, nil
}

func sameScope(a, b *string) bool { return (a == nil) == (b == nil) && (a == nil || *a == *b) }

// backupFeed is the options of a backup's feed.
func backupFeed(realm *string, more ...client.FeedOption) []client.FeedOption {
	if realm != nil {
		more = append(more, client.OfRealm(*realm))
	}
	return append(more, client.ForBackup(), client.EveryStatus())
}

func writeRealms(table io.Writer, realms []*kestrelv1.RealmStatus) {
	header := "\nREALM\tREGIONS\tHOMES\tSURVIVES A REGION\tCELLS\n"
	for _, realm := range realms {
		survives := "no"
		if realm.SurvivesRegion {
			survives = "yes"
		}
		fmt.Fprintf(table, "%s%s\t%s\t%d\t%s\t%s\n", header, realm.Name, strings.Join(realm.Regions, " "), realm.Homes, survives,
			orDash(overview.Some(realm.Cells), len(realm.Cells) > 0))
		header = ""
	}
}

func devRealms(realms []string, regions int) ([]string, error) {
	if len(realms) > regions {
		return nil, usagef("--realms names %d, and there are only %s", len(realms), overview.Count(regions, "region"))
	}
	for _, realm := range realms {
		if err := topology.CheckName(realm); realm != "" && err != nil {
			return nil, usagef("--realms: %v", err)
		}
	}
	return realms, nil
}
