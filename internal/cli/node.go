package cli

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/cli/tether"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/provision"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/node/host"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/process/hugepages"
	"example.com/kestrel/internal/process/meters"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/server"
)

func init() { commands = append(commands, nodeCommand, formatCommand, configCommand) }

const defaultConfigFile = "/etc/kestrel/node.yaml"

// withNodeConfig makes a command run with the configuration that its --config flag names.
func withNodeConfig(command *cobra.Command, run func(*cobra.Command, *config.Config) error) *cobra.Command {
	path := command.Flags().String("config", defaultConfigFile, "the node's configuration `file`")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		cfg, err := config.Load(*path)
		if err != nil {
			return codedError{exitUsage, err}
		}
		return run(command, cfg)
	}
	return command
}

func nodeCommand() *cobra.Command {
	return withNodeConfig(&cobra.Command{
		Use:   "node",
		Short: "Run one site's node",
	}, func(command *cobra.Command, cfg *config.Config) error {
		spoolOutput(command)
		log := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: cfg.LogLevel}))
		slog.SetDefault(log)
		ctx, cancel := tether.Follow(command.Context())
		defer cancel()
		// The other commands and their flags are a tenth of a small node's heap.
		command.Root().ResetCommands()
		budget.LimitHeap()
		meters.WatchMachine()
		go budget.GovernCollection(ctx)
		go threads.GovernNode(ctx)
		go hugepages.Keep(ctx, budget.Memory(), threads.Pressed)
		return server.Run(ctx, cfg, log)
	})
}

func formatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "format",
		Short: "Prepare the data directory of a site in a new cluster",
		Long: `Prepare the data directory of a site in a new cluster, so that its node helps to found
the cluster's first groups. Do this once, before the node first runs. It leaves a record
beside the site's files, and a site that is formatted again founds nothing.

A site whose disk was lost or replaced needs no format. Start its node on the empty
directory, and it catches up from the others.`,
	}
	anew := command.Flags().Bool("new-cluster", false, "give your word that no cluster has served from these files, whatever they show or if they are read-only")
	return withNodeConfig(command, func(command *cobra.Command, cfg *config.Config) error {
		switch joinsBecause, err := provision.Format(cfg, *anew); {
		case errors.Is(err, provision.ErrNoRecord):
			return fmt.Errorf("%w. If the folder must stay read-only, pass --new-cluster, and never again for this cluster", err)
		case err != nil:
			return err
		case joinsBecause != "":
			fmt.Fprintf(command.OutOrStdout(), `Site %s will found nothing, since %s. Its node will join the cluster that exists.
If every disk of that is lost, run 'kestrel init --for-restore' and restore a backup.
`, cfg.Site, joinsBecause)
		default:
			fmt.Fprintf(command.OutOrStdout(), "Formatted %s for site %s.\n", cfg.DataDir, cfg.Site)
		}
		return nil
	})
}

func configCommand() *cobra.Command {
	command := &cobra.Command{Use: "config", Short: "Work with a node's configuration"}
	command.AddCommand(withNodeConfig(&cobra.Command{
		Use:   "check",
		Short: "Check a node's configuration, topology, founding file and certificates without starting it",
	}, func(command *cobra.Command, cfg *config.Config) error {
		fleet, site, topologyErr := cfg.LoadTopology()
		keyring, keyringErr := pki.OpenKeyring(cfg.TLS, cfg.Site)
		if topologyErr == nil && keyringErr == nil {
			keyringErr = keyring.Serves(site.Addr, site.HTTPAddr)
		}
		_, foundingErr := server.ReadFounding(cfg)
		if err := errors.Join(topologyErr, keyringErr, foundingErr, host.CheckMarks(cfg.MarkDir, cfg.DurableMarkDir, cfg.DataDir)); err != nil {
			return codedError{exitUsage, err}
		}
		fmt.Fprintf(command.OutOrStdout(), "OK: site %s in region %s of cluster %s (%d regions, %d sites). Its certificate expires on %s.\n",
			site.Name, site.Region, fleet.Cluster, len(fleet.Regions), fleet.SiteCount(), keyring.Expires().Format("2006-01-02"))
		return nil
	}))
	return command
}
