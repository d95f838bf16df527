package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
)

func finishUpgradeCommand() *cobra.Command {
	request := &kestrelv1.FinishUpgradeRequest{}
	command := changeCommand(&cobra.Command{
		Use:   "finish-upgrade",
		Short: "Turn on the new release's formats, after which there is no way back",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c change, _ []string) error {
		return c.follow(ctx, "", func(ctx context.Context) (*kestrelv1.Progress, error) { return c.admin.FinishUpgrade(ctx, request) })
	})
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "only check that every site has been upgraded")
	command.Flags().BoolVar(&request.Force, "force", false, "go ahead without sites that do not answer")
	return command
}
