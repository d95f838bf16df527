package cli

import (
	"context"
	"io/fs"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/sidecar"
)

func init() { commands = append(commands, sidecarCommand) }

func sidecarCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sidecar",
		Short: "Serve controllers in Python, Java or any other language on a local socket",
		Long: `Serve controllers in Python, Java or any other language on a local socket.

Whoever can open the socket acts under the sidecar's identity. By default only its user can.
On SIGINT or SIGTERM it recalls its programs' leases, and passes the records on.`,
		Example: "  kestrel sidecar --socket /run/meter/kestrel.sock --addr edge-12:7400 --identity /etc/meter",
		Args:    cobra.NoArgs,
	}
	path := command.Flags().String("socket", os.Getenv("KESTREL_SOCKET"), "the `path` of the Unix socket to make ($KESTREL_SOCKET)")
	group := command.Flags().Bool("allow-group", false, "let the socket's group use it too")
	return clientCommand(command, func(ctx context.Context, c *connection, _ []string) error {
		if *path == "" {
			return usagef("name a socket with --socket or KESTREL_SOCKET")
		}
		spoolOutput(command)
		mode := fs.FileMode(0o600)
		if *group {
			mode = 0o660
		}
		listener, err := sidecar.Listen(*path, mode)
		if err != nil {
			return err
		}
		defer listener.Close()
		if err := c.print(map[string]string{"event": "ready", "socket": *path}, "serving on %s", *path); err != nil {
			return err
		}
		server := sidecar.Server{Client: c.Client, Timeout: c.timeout, Log: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))}
		server.Serve(ctx, listener)
		return nil
	})
}
