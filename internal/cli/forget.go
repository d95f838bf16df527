package cli

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/node/host"
)

var cellName = regexp.MustCompile(`^cell-\d+-\d+$`)

func init() { commands = append(commands, forgetCommand) }

func forgetCommand() *cobra.Command {
	command := withNodeConfig(&cobra.Command{
		Use:   "forget CELL...",
		Short: "Take recovered cells' replicas out of use at a site whose node is stopped",
		Long: `Take recovered cells' replicas out of use at a site whose node is stopped, so that it cannot
serve them if it starts while cut off. Their files are renamed, and the site's other replicas stay.`,
	}, func(command *cobra.Command, cfg *config.Config) error {
		cells := command.Flags().Args()
		for _, cell := range cells {
			if !cellName.MatchString(cell) {
				return codedError{exitUsage, fmt.Errorf("%q is not a cell's name, such as cell-1-2", cell)}
			}
		}
		lock, err := datadir.Lock(cfg.DataDir)
		if err != nil {
			return err
		}
		defer lock.Close()
		forgotten, err := host.Forget(cfg.DataDir, cells)
		if err != nil {
			return err
		}
		for _, cell := range cells {
			if slices.Contains(forgotten, cell) {
				fmt.Fprintf(command.OutOrStdout(), "Site %s has forgotten %s.\n", cfg.Site, cell)
			} else {
				fmt.Fprintf(command.OutOrStdout(), "Site %s has no replica of %s.\n", cfg.Site, cell)
			}
		}
		return nil
	})
	command.Args = cobra.MinimumNArgs(1)
	return command
}
