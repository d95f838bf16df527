package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/cli/supervise"
	"example.com/kestrel/internal/shared/heldwrites"
	"example.com/kestrel/internal/shared/limits"
)

func init() { commands = append(commands, holdCommand, guardCommand) }

const (
	// eventBuffer keeps events that nobody takes yet, or any more, from delaying a release.
	eventBuffer = 4096
	// declinePeriod is how often an unwanted record is given up.
	declinePeriod = 3 * time.Second
	// farewellTime bounds closing a session that holds nothing.
	farewellTime = 400 * time.Millisecond
)

// controllerFlags adds the flags that describe a session.
func controllerFlags(command *cobra.Command) *client.Controller {
	controller := &client.Controller{}
	host, _ := os.Hostname()
	flags := command.Flags()
	flags.StringVar(&controller.Name, "name", fmt.Sprintf("%s-%d", host, os.Getpid()), "the controller's name, which others see as the owner")
	flags.Lookup("name").DefValue = "HOST-PID"
	flags.DurationVar(&controller.TTL, "ttl", 0, "how long this process may be silent before it loses its leases (default: the fleet's, usually 1.7s)")
	flags.StringVar(&controller.Pool, "pool", "", "the pool that inherits the records when this process dies or stops")
	flags.StringVar(&controller.Address, "address", "", "where others reach this controller, which readers of its records are told")
	return controller
}

// closeTime is how long a command tries to close its session.
func closeTime(session *client.Session) time.Duration { return max(session.TTL(), limits.DefaultTTL) }

// printEvent prints a change to a lease. Only a grant shows the value.
func (c *connection) printEvent(kind client.EventKind, lease *client.Lease) error {
	object := struct {
		Event client.EventKind `json:"event"`
		Key   string           `json:"key"`
		Fence client.Fence     `json:"fence"`
		jsonValue
		Version *uint64  `json:"version,omitempty"`
		Aliases []string `json:"aliases,omitempty"`
	}{Event: kind, Key: lease.Key(), Fence: lease.Fence()}
	line := fmt.Sprintf("%s %s fence=%d", kind, lease.Key(), lease.Fence())
	if kind == client.Granted {
		value, version := lease.Value()
		object.jsonValue, object.Version = valueJSON(value), &version
		line += fmt.Sprintf(" version=%d", version)
		if object.Aliases = lease.Aliases(); len(object.Aliases) > 0 {
			line += " aliases=" + strings.Join(object.Aliases, ",")
		}
		line += fmt.Sprintf(" value=%q", value)
	}
	return c.print(object, "%s", line)
}

func holdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold KEY [-- COMMAND...]",
		Short: "Hold a record's lease until stopped, or while a command runs",
		Long: "Creates the record if need be and holds its lease. SIGINT, SIGTERM, SIGHUP or SIGQUIT releases it;\n" +
			"if it is lost, the exit code is 3.\n\n" +
			"A COMMAND runs only while the lease is held, with KESTREL_RECORD, KESTREL_FENCE, KESTREL_ADDR and\n" +
			"KESTREL_IDENTITY in its environment. With all its descendants, it is paused while the lease is in\n" +
			"doubt, and killed if the lease is lost.",
		Args: func(command *cobra.Command, args []string) error {
			if dash := command.ArgsLenAtDash(); dash == 1 && len(args) > 1 || dash < 1 && len(args) == 1 {
				return nil
			}
			return errors.New("hold takes one KEY, and optionally -- and a command")
		},
	}
	controller := controllerFlags(command)
	terms := holdFlags(command)
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) (err error) {
		h := &holder{connection: c, record: args[0], events: make(chan client.Event, eventBuffer)}
		controller.Notify, controller.Declines = h.notify, true
		spoolOutput(command)
		ctx, restore := supervise.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGQUIT)
		defer restore()
		if len(args) > 1 {
			h.writes = heldwrites.Listen()
			h.writes.StandIn = c.StandIn
			defer h.writes.Close()
			if h.program, err = supervise.New(args[1:], append(c.environment(), h.writes.Setting())...); errors.As(err, new(*exec.Error)) {
				return usagef("%w", err)
			} else if err != nil {
				return err
			}
			defer h.program.Stop()
			controller.Work = h.work
			h.closeTime = supervise.StopTime
			if !c.json {
				command.SetOut(command.ErrOrStderr())
			}
		}
		return h.run(ctx, *controller, terms)
	})
}

// environment lets a program call as this command does. No other identity may write under its fence.
func (c *connection) environment() []string {
	identity := c.identity
	if absolute, err := filepath.Abs(identity); identity != "" && err == nil {
		identity = absolute
	}
	return []string{"KESTREL_ADDR=" + c.addrs, "KESTREL_IDENTITY=" + identity}
}

// guardCommand is the process that hold puts between itself and its program.
func guardCommand() *cobra.Command {
	return &cobra.Command{
		Use: supervise.GuardCommand, Hidden: true, Args: cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return supervise.Guard(args[0], args[1], args[2:]...) },
	}
}

// holder is one run of the hold command.
type holder struct {
	*connection
	record  string
	program *supervise.Program
	writes  heldwrites.Listener
	events  chan client.Event
	// closeTime bounds the release; after a TTL the lease is gone anyway.
	closeTime time.Duration
}

func (h *holder) notify(event client.Event) {
	switch {
	case event.Lease.Key() == h.record:
		h.events <- event
	case event.Kind == client.Granted && !slices.ContainsFunc(event.Lease.Mates(), func(mate *client.Lease) bool { return mate.Key() == h.record }):
		// Someone has handed this process another record, which it has no use for. The rest of its own
		// record's bundle it keeps, to pass on whole.
		go h.decline(event.Lease)
	}
}

// decline passes a record on to the pool that it came from, which [client.Lease.Release] would take it out of. It tries until the lease is over.
func (h *holder) decline(lease *client.Lease) {
	request := &kestrelv1.ReleaseRequest{Key: lease.Key(), Fence: uint64(lease.Fence()), ToPool: true, Declined: true}
	for !lease.Deadline().IsZero() {
		ctx, cancel := context.WithTimeout(context.Background(), declinePeriod)
		_, _ = kestrelv1.NewOwnershipClient(h.Conn()).Release(ctx, request)
		<-ctx.Done()
		cancel()
	}
}

func (h *holder) work(_ context.Context, lease *client.Lease) {
	if lease.Key() == h.record {
		h.program.Run(lease)
	}
}

func (h *holder) run(ctx context.Context, controller client.Controller, terms *holdTerms) error {
	bounded, cancel := context.WithTimeout(ctx, h.timeout)
	defer cancel()
	session, err := h.Open(bounded, controller)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	h.closeTime += closeTime(session)
	lease, err := terms.take(ctx, bounded, session, h.record)
	if err != nil {
		err = unlessStopped(ctx, err)
		_ = h.close(session, farewellTime)
		return err
	}

	var exited <-chan struct{}
	if h.program != nil {
		exited = h.program.Gone()
		go h.writes.Forward(h.record, uint64(lease.Fence()), lease.NoteWrite, lease.NoteFixedWrite)
	}
	_ = h.printEvent(client.Granted, lease)
	if h.program == nil {
		// The lease is of no use to a caller who cannot be told its fence.
		if err := flush(ctx, h.command.OutOrStdout()); err != nil && ctx.Err() == nil {
			return errors.Join(err, h.close(session, h.closeTime))
		}
	}
	for {
		select {
		case event := <-h.events:
			switch event.Kind {
			case client.Granted:
			case client.Lost, client.Released:
				return h.lost(session, lease)
			default:
				_ = h.printEvent(event.Kind, lease)
			}
		case <-exited:
			if state := lease.Err(); h.program.Recalled() || state != nil && !errors.Is(state, client.ErrDoubt) {
				exited = nil
				continue
			}
			if h.release(session, lease); ctx.Err() != nil {
				return nil
			}
			return programError(h.program.Err())
		case <-ctx.Done():
			h.release(session, lease)
			return nil
		}
	}
}

// unlessStopped is for a command that runs until a signal, which is no failure however early it comes.
func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (h *holder) lost(session *client.Session, lease *client.Lease) error {
	_ = h.printEvent(client.Lost, lease)
	if errors.Is(lease.Err(), client.ErrLost) {
		_ = h.close(session, farewellTime)
		return codedError{exitFenced, fmt.Errorf("the lease of %q is lost", h.record)}
	}
	_ = h.close(session, h.closeTime)
	return codedError{exitFenced, fmt.Errorf("the lease of %q was recalled", h.record)}
}

func (h *holder) release(session *client.Session, lease *client.Lease) {
	err := h.close(session, h.closeTime)
	if err != nil {
		h.command.PrintErrln("kestrel: the lease ends when its TTL runs out, because the release failed:", err)
		return
	}
	_ = h.printEvent(client.Released, lease)
}

// close ends the session once nothing is left of the program.
func (h *holder) close(session *client.Session, timeout time.Duration) error {
	if h.program != nil {
		h.program.Stop()
	}
	return closeSession(session, timeout)
}

func closeSession(session *client.Session, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return session.Close(ctx)
}

// programError passes on a program's exit code.
func programError(err error) error {
	if exit, failed := errors.AsType[supervise.ExitError](err); failed {
		return codedError{exit.Code(), fmt.Errorf("the command ended: %w", err)}
	}
	return err
}
