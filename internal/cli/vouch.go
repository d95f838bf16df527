package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
)

func vouchCommand() *cobra.Command {
	var force bool
	command := clientCommand(&cobra.Command{
		Use:   "vouch SITE...",
		Short: "Say that rebooted sites have the disks that they last wrote, so that a bare majority may restart",
		Long: `A replica that has rebooted cannot tell its disk from an old copy, so a group with too few other voters
waits. Vouch for a site only if its disk was not replaced, restored or rolled back. Then nothing is lost.
If it was, saved writes can be lost. New fences are raised far above the old ones either way.

A disk that is known to be old is refused. One whose log ends in a broken record, or that has come from
another machine, needs --force.`,
		Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, c *connection, sites []string) error {
		for _, site := range sites {
			ctx, cancel := context.WithTimeout(ctx, c.timeout)
			progress, err := kestrelv1.NewAdminClient(c.Conn()).VouchSite(ctx, &kestrelv1.VouchSiteRequest{Site: site, Force: force})
			if cancel(); err != nil {
				return adminError(err)
			}
			if err := c.printMessage(progress, "%s", progress.Detail); err != nil {
				return err
			}
		}
		return nil
	})
	command.Flags().BoolVar(&force, "force", false, "also vouch for a disk that may be damaged, or has come from another machine; saved writes can be lost")
	return command
}
