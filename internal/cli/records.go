package cli

import (
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

func init() {
	commands = append(commands, getCommand, resolveCommand, listCommand, watchCommand, locateCommand)
}

// jsonValue is a record's value in JSON: text if it is UTF-8, and otherwise base64.
type jsonValue struct {
	Text   *string `json:"value,omitempty"`
	Base64 []byte  `json:"value_base64,omitempty"`
}

func valueJSON(value []byte) jsonValue {
	if utf8.Valid(value) {
		return jsonValue{Text: new(string(value))}
	}
	return jsonValue{Base64: value}
}

type jsonRecord struct {
	Key string `json:"key"`
	jsonValue
	Version uint64       `json:"version"`
	Owner   string       `json:"owner"`
	Fence   client.Fence `json:"fence"`
	Address string       `json:"owner_address,omitempty"`
	Bundle  string       `json:"bundle,omitempty"`
	Pool    string       `json:"pool,omitempty"`
	Queue   []string     `json:"queue,omitempty"`
	Expiry  jsonExpiry   `json:"expiry,omitzero"`
	Aliases []string     `json:"aliases,omitempty"`
	IsAlias bool         `json:"is_alias,omitempty"`
	// Expired is set only in a change.
	Expired client.Idle `json:"expired,omitempty"`
}

// quoted is a line of text and perhaps a value, which is quoted so that it cannot drive a terminal.
// That takes longer than fetching the value, so it waits until the text is wanted.
type quoted struct {
	line      string
	value     []byte
	withValue bool
}

func (q quoted) String() string {
	if q.withValue {
		return fmt.Sprintf("%s value=%q", q.line, q.value)
	}
	return q.line
}

// describe gives a record as JSON and as a line of text.
func describe(r client.Record, withValue bool) (jsonRecord, quoted) {
	object := jsonRecord{Key: r.Key, Version: r.Version, Owner: r.Owner, Address: r.OwnerAddress, Fence: r.Fence, Bundle: r.Bundle, Pool: r.Pool, Queue: r.Queue}
	object.Aliases, object.IsAlias = r.Aliases, r.IsAlias
	line := fmt.Sprintf("%s version=%d fence=%d", r.Key, r.Version, r.Fence)
	for _, field := range [][2]string{{"owner", r.Owner}, {"address", r.OwnerAddress}, {"pool", r.Pool}, {"bundle", r.Bundle}, {"queue", strings.Join(r.Queue, ",")}, {"aliases", strings.Join(r.Aliases, ",")}} {
		if field[1] != "" {
			line += " " + field[0] + "=" + field[1]
		}
	}
	if r.IsAlias {
		line += " is-alias"
	}
	expiry, expires := describeExpiry(r.Expiry)
	object.Expiry, line = expiry, line+expires
	if withValue {
		object.jsonValue = valueJSON(r.Value)
	}
	return object, quoted{line, r.Value, withValue}
}

func getCommand() *cobra.Command {
	return readCommand("get KEY", "Read a record linearizably", (*client.Client).Get)
}

func resolveCommand() *cobra.Command {
	return readCommand("resolve ALIAS", "Read the record that has an alias or a number", (*client.Client).Resolve)
}

func readCommand(use, short string, read func(*client.Client, context.Context, string) (client.Record, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	raw := command.Flags().Bool("raw", false, "print only the value's bytes")
	clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		record, err := read(c.Client, ctx, args[0])
		if err != nil {
			return err
		}
		if *raw {
			_, err := command.OutOrStdout().Write(record.Value)
			return err
		}
		object, line := describe(record, true)
		return c.print(object, "%s", line)
	})
	command.MarkFlagsMutuallyExclusive("raw", "json")
	return command
}

func listCommand() *cobra.Command {
	var filter client.Filter
	command := &cobra.Command{Use: "list [PREFIX]", Short: "List records by prefix or owner", Args: cobra.MaximumNArgs(1)}
	command.Flags().StringVar(&filter.Owner, "owner", "", "only records held by this controller, as name or name@site")
	command.Flags().BoolVar(&filter.Waiting, "waiting", false, "only records whose owner is gone and that wait for an heir")
	command.Flags().BoolVar(&filter.Values, "values", false, "print the values too")
	limit := command.Flags().Uint("limit", 0, "stop after this many records (default all)")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		filter.Prefix = strings.Join(args, "")
		var listed uint
		for record, err := range c.List(ctx, filter) {
			if err != nil {
				return err
			}
			object, line := describe(record, filter.Values)
			if err := c.print(object, "%s", line); err != nil {
				return err
			}
			if listed++; listed == *limit {
				break
			}
		}
		return nil
	})
}

func watchCommand() *cobra.Command {
	command := &cobra.Command{Use: "watch HOME/[PREFIX]", Short: "Print the changes under a prefix until stopped", Args: cobra.ExactArgs(1)}
	after := command.Flags().Uint64("after", 0, "resume after this `revision` (default the present one)")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		if !command.Flags().Changed("after") {
			*after = client.Now
		}
		for change, err := range c.Watch(ctx, args[0], *after) {
			if err != nil {
				return err
			}
			object := struct {
				Event    client.ChangeKind `json:"event"`
				Revision uint64            `json:"revision"`
				*jsonRecord
			}{Event: change.Kind, Revision: change.Revision}
			line := quoted{line: args[0]}
			if change.Kind != client.Started {
				object.jsonRecord = new(jsonRecord)
				*object.jsonRecord, line = describeChange(change)
			}
			if err := c.print(object, "%d %s %s", change.Revision, change.Kind, line); err != nil {
				return err
			}
		}
		return nil
	})
}
