package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

// connection holds the flags that every command shares if it talks to a node.
type connection struct {
	*client.Client
	command *cobra.Command

	addrs    string
	json     bool
	timeout  time.Duration
	identity string
}

// clientCommand makes a command call run with a client of the node that its flags name, and exit
// with the code of run's error.
func clientCommand(command *cobra.Command, run func(ctx context.Context, c *connection, args []string) error) *cobra.Command {
	c := &connection{command: command}
	flags := command.Flags()
	flags.StringVar(&c.addrs, "addr", os.Getenv("KESTREL_ADDR"), "a node's host:port, or several separated by commas ($KESTREL_ADDR)")
	flags.BoolVar(&c.json, "json", false, "print one JSON object on each line")
	flags.DurationVar(&c.timeout, "timeout", limits.RequestTimeout, "give up on a request after this long")
	flags.StringVar(&c.identity, "identity", os.Getenv("KESTREL_IDENTITY"), "the `folder` of the caller's certificate and key ($KESTREL_IDENTITY)")
	command.RunE = func(_ *cobra.Command, args []string) error {
		if err := c.dial(); err != nil {
			return withExitCode(err)
		}
		defer c.Close()
		return withExitCode(run(command.Context(), c, args))
	}
	return command
}

func (c *connection) dial() (err error) {
	if c.addrs == "" {
		return usagef("name a node with --addr or KESTREL_ADDR")
	}
	options := []client.Option{client.WithTimeout(c.timeout)}
	if c.identity != "" {
		config, err := client.LoadIdentity(c.identity)
		if err != nil {
			return err
		}
		options = append(options, client.WithTLS(config))
	}
	c.Client, err = client.Dial(strings.Fields(strings.ReplaceAll(c.addrs, ",", " ")), options...)
	return err
}

// print writes object as a line of JSON, or without --json the formatted line.
func (c *connection) print(object any, format string, args ...any) error {
	out := c.command.OutOrStdout()
	if c.json {
		encoder := json.NewEncoder(out)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(object)
	}
	_, err := fmt.Fprintf(out, format+"\n", args...)
	return err
}

// printMessage is print for an answer of the API, which keeps its field names.
func (c *connection) printMessage(message proto.Message, format string, args ...any) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	return c.print(json.RawMessage(encoded), format, args...)
}

func usagef(format string, args ...any) error {
	return codedError{exitUsage, fmt.Errorf(format, args...)}
}

// withExitCode chooses the exit code for an error of the library or of a gRPC call.
func withExitCode(err error) error {
	if errors.As(err, new(codedError)) {
		return err
	}
	err = client.ReadError(err)
	for kind, code := range map[error]int{
		client.ErrInvalid:  exitUsage,
		client.ErrFenced:   exitFenced,
		client.ErrHeld:     exitFenced,
		client.ErrRefused:  exitRefused,
		client.ErrUnknown:  exitUnknown,
		client.ErrNotFound: exitNotFound,
	} {
		if errors.Is(err, kind) {
			return codedError{code, err}
		}
	}
	return err
}
