package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

func init() { commands = append(commands, putCommand, deleteCommand, handoffCommand) }

// fenceFlag adds the flag that proves the caller's right to change a record.
func fenceFlag(command *cobra.Command) *client.Fence {
	fence := command.Flags().Uint64("fence", 0, "the fence of the record's current lease (required)")
	requireFlags(command, "fence")
	return (*client.Fence)(fence)
}

// versionFlag adds --if-version, and returns a function that reads it.
func versionFlag(command *cobra.Command) func() []client.WriteOption {
	version := command.Flags().Uint64("if-version", 0, "refuse unless the record is at this version")
	return func() []client.WriteOption {
		if command.Flags().Changed("if-version") {
			return []client.WriteOption{client.IfVersion(*version)}
		}
		return nil
	}
}

func putCommand() *cobra.Command {
	command := &cobra.Command{Use: "put KEY {VALUE | --file PATH} --fence N", Short: "Save a value under a fence", Args: cobra.RangeArgs(1, 2)}
	fence, conditions := fenceFlag(command), versionFlag(command)
	expiry, aliases := expiryFlags(command), aliasFlags(command, true)
	file := command.Flags().String("file", "", "read the value from this file, or with - from standard input")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) (err error) {
		var value []byte
		switch {
		case (len(args) == 2) == (*file != ""):
			return usagef("give either a VALUE or --file")
		case *file == "":
			value = []byte(args[1])
		default:
			value, err = sleep.During(ctx, func() ([]byte, error) { return readValue(*file, command.InOrStdin()) })
			if ctx.Err() != nil {
				return fmt.Errorf("%w: stopped while reading the value, so nothing was written", client.ErrRefused)
			}
			if err != nil {
				return err
			}
		}
		options := conditions()
		if expiry() != nil {
			options = append(options, client.Expires(*expiry()))
		}
		if aliases.given() {
			return c.putWithAliases(ctx, args[0], value, *fence, append(options, client.Aliasing(aliases.Aliases)))
		}
		version, err := c.Put(ctx, args[0], value, *fence, options...)
		if err != nil {
			return err
		}
		return c.print(map[string]any{"version": version}, "version=%d", version)
	})
}

func readValue(path string, input io.Reader) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, usagef("%w", err)
		}
		defer file.Close()
		input = file
	}
	value, err := io.ReadAll(io.LimitReader(input, limits.ValueBytes+1))
	if err != nil {
		return nil, usagef("%w", err)
	}
	if len(value) > limits.ValueBytes {
		return nil, usagef("the value is over the limit of %d bytes", limits.ValueBytes)
	}
	return value, nil
}

func deleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete KEY --fence N", Short: "Remove a record under a fence, and end its lease", Args: cobra.ExactArgs(1)}
	fence, conditions := fenceFlag(command), versionFlag(command)
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if err := c.Delete(ctx, args[0], *fence, conditions()...); err != nil {
			return err
		}
		return c.print(map[string]any{"deleted": args[0]}, "deleted %s", args[0])
	})
}

func handoffCommand() *cobra.Command {
	command := &cobra.Command{Use: "handoff KEY NAME[@SITE] --fence N", Short: "Grant a held record to another running controller", Args: cobra.ExactArgs(2)}
	fence := fenceFlag(command)
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if err := c.Handoff(ctx, args[0], *fence, args[1]); err != nil {
			return err
		}
		return c.print(map[string]any{"key": args[0], "to": args[1]}, "handed %s to %s", args[0], args[1])
	})
}
