package launchtest

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
)

// Patience is how long an operator waits for anything. It is no claim about speed.
const Patience = 2 * time.Minute

// Operator works with a cluster through one site.
type Operator struct {
	*launch.Cluster
	T  *testing.T
	At *launch.Site
}

// Command prepares a kestrel command that is aimed at the operator's site.
func (o *Operator) Command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(o.T.Context(), Patience)
	o.T.Cleanup(cancel)
	return exec.CommandContext(ctx, Binary(o.T), append(args, "--addr", o.At.Addr)...)
}

// Run runs a command to its end.
func (o *Operator) Run(args ...string) (output string, exit int) {
	command := o.Command(args...)
	out, _ := command.CombinedOutput()
	return string(out), command.ProcessState.ExitCode()
}

// Expect runs a command, which must exit so and print the text, and returns all that it printed.
func (o *Operator) Expect(exit int, text string, args ...string) string {
	o.T.Helper()
	output, code := o.Run(args...)
	if code != exit || !strings.Contains(output, text) {
		status, _ := o.Run("status")
		o.T.Fatalf("%v: exit %d, want %d and %q:\n%s\n%s", args, code, exit, text, output, status)
	}
	return output
}

// Status is what the status command says.
func (o *Operator) Status() *kestrelv1.StatusResponse {
	o.T.Helper()
	status := &kestrelv1.StatusResponse{}
	require.NoError(o.T, protojson.Unmarshal([]byte(o.Expect(0, "", "status", "--json")), status))
	return status
}

// Dial returns a client that is closed when the test ends.
func (o *Operator) Dial() *client.Client {
	o.T.Helper()
	c, err := client.Dial([]string{o.At.Addr})
	require.NoError(o.T, err)
	o.T.Cleanup(func() { c.Close() })
	return c
}

// Session opens a session with the longest TTL, so that a slow test machine costs no lease.
func (o *Operator) Session(c *client.Client, controller client.Controller) *client.Session {
	o.T.Helper()
	controller.TTL = 10 * time.Second
	session, err := c.Open(o.T.Context(), controller)
	require.NoError(o.T, err)
	return session
}
