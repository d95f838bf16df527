package bench

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/launch"
)

// program is a child process that prints lines of JSON.
type program struct {
	*exec.Cmd
	lines *json.Decoder
}

func (r *rig) startProgram(site *launch.Site, cmd *exec.Cmd) (*program, error) {
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cmd.Stderr = os.Stderr
	return &program{cmd, json.NewDecoder(out)}, r.startIn(site.RegionIndex, cmd)
}

// commandLine starts the kestrel command for each operation, as a script would.
type commandLine struct {
	*rig
	site    *launch.Site
	holders map[string]*program
	fences  map[string]string
}

// printed has the fields of every command's lines.
type printed struct {
	Event, Key, Value string
	Binary            []byte `json:"value_base64"`
	Version, Fence    uint64
	Hosts             []struct{ ID string }
	Incomplete        bool
}

func (p printed) seen() seen {
	return seen{p.Key, p.Version, crc32.ChecksumIEEE(append(p.Binary, p.Value...))}
}

func (c *commandLine) start(ctx context.Context, input []byte, args ...string) (*program, error) {
	cmd := exec.CommandContext(ctx, c.site.Argv[0], append(args, "--json", "--addr", c.site.Addr, "--identity", c.Files.Operator())...)
	cmd.Stdin = bytes.NewReader(input)
	return c.startProgram(c.site, cmd)
}

// run returns a command's last line, and shows each one to visit if that is set.
func (c *commandLine) run(ctx context.Context, input []byte, visit func(printed), args ...string) (last printed, err error) {
	p, err := c.start(ctx, input, args...)
	if err != nil {
		return last, err
	}
	for err == nil && p.lines.More() {
		last = printed{}
		if err = p.lines.Decode(&last); err == nil && visit != nil {
			visit(last)
		}
	}
	return last, errors.Join(err, p.Wait())
}

func (c *commandLine) acquire(ctx context.Context, key string) (uint64, error) {
	holder, err := c.start(ctx, nil, "hold", key)
	if err != nil {
		return 0, err
	}
	var granted printed
	err = holder.lines.Decode(&granted)
	c.holders[key], c.fences[key] = holder, strconv.FormatUint(granted.Fence, 10)
	return granted.Fence, err
}

func (c *commandLine) release(_ context.Context, key string) error {
	return errors.Join(c.holders[key].Process.Signal(syscall.SIGTERM), c.holders[key].Wait())
}

// handoff uses the command that takes a lease from its holder.
func (c *commandLine) handoff(ctx context.Context, key, to string) error {
	holder := c.holders[key]
	defer func() { _, _ = holder.Process.Kill(), holder.Wait() }()
	_, err := c.run(ctx, nil, nil, "handoff", key, to, "--fence", c.fences[key])
	return err
}

func (c *commandLine) put(ctx context.Context, key string, value []byte) (uint64, error) {
	line, err := c.run(ctx, value, nil, "put", key, "--file", "-", "--fence", c.fences[key])
	return line.Version, err
}

func (c *commandLine) batch(context.Context, []string, []byte) ([]uint64, error) {
	return nil, errors.ErrUnsupported
}

func (c *commandLine) get(ctx context.Context, key string) (seen, error) {
	line, err := c.run(ctx, nil, nil, "get", key)
	return line.seen(), err
}

func (c *commandLine) list(ctx context.Context, prefix string, values bool) (records []seen, err error) {
	_, err = c.run(ctx, nil, func(line printed) { records = append(records, line.seen()) }, "list", prefix, "--values="+strconv.FormatBool(values))
	return records, err
}

func (c *commandLine) watch(ctx context.Context, prefix string, after uint64, puts chan<- seen) error {
	_, err := c.run(ctx, nil, func(line printed) {
		if line.Event == "put" {
			puts <- line.seen()
		}
	}, "watch", prefix, "--after", strconv.FormatUint(after, 10))
	return err
}

func (c *commandLine) search(ctx context.Context, query string, limit int) (hosts []string, err error) {
	line, err := c.run(ctx, nil, nil, "search", query, "--limit", strconv.Itoa(limit))
	if line.Incomplete {
		return nil, errIncomplete
	}
	for _, host := range line.Hosts {
		hosts = append(hosts, host.ID)
	}
	return hosts, err
}

//go:embed driver.py
var pythonDriver string

// python drives the Python client in a process that times each call itself.
type python struct {
	start    func(context.Context) (*program, io.Writer, error)
	program  *program
	requests io.Writer
	// took is the time of the last call.
	took time.Duration
}

func (r *rig) newPython(ctx context.Context, site *launch.Site, folder string) (p *python, err error) {
	p = &python{start: func(ctx context.Context) (*program, io.Writer, error) {
		cmd := exec.CommandContext(ctx, "python3", "-B", "-c", pythonDriver, site.HTTP, r.Files.Operator())
		cmd.Env = append(os.Environ(), "PYTHONPATH="+folder)
		requests, err := cmd.StdinPipe()
		if err != nil {
			return nil, nil, err
		}
		started, err := r.startProgram(site, cmd)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = started.Wait() })
		}
		return started, requests, err
	}}
	p.program, p.requests, err = p.start(ctx)
	return p, err
}

func callPython[T any](p *python, call ...any) (T, error) {
	var response struct {
		Result      T
		Nanoseconds time.Duration
	}
	err := json.NewEncoder(p.requests).Encode(call)
	if err == nil {
		err = p.program.lines.Decode(&response)
	}
	if p.took = response.Nanoseconds; err != nil {
		err = fmt.Errorf("the Python driver: %w", err)
	}
	return response.Result, err
}

func (p *python) acquire(_ context.Context, key string) (uint64, error) {
	return callPython[uint64](p, "acquire", key)
}

func (p *python) release(_ context.Context, key string) error {
	_, err := callPython[any](p, "release", key)
	return err
}

func (p *python) handoff(context.Context, string, string) error { return errors.ErrUnsupported }

func (p *python) put(_ context.Context, key string, value []byte) (uint64, error) {
	return callPython[uint64](p, "put", key, value)
}

func (p *python) batch(context.Context, []string, []byte) ([]uint64, error) {
	return nil, errors.ErrUnsupported
}

func (p *python) get(_ context.Context, key string) (seen, error) {
	return callPython[seen](p, "get", key)
}

func (p *python) list(_ context.Context, prefix string, values bool) ([]seen, error) {
	return callPython[[]seen](p, "list", prefix, values)
}

func (p *python) watch(ctx context.Context, prefix string, after uint64, puts chan<- seen) error {
	watcher, requests, err := p.start(ctx)
	if err != nil {
		return err
	}
	for err = json.NewEncoder(requests).Encode([]any{"watch", prefix, after}); err == nil; {
		var put seen
		if err = watcher.lines.Decode(&put); err == nil {
			puts <- put
		}
	}
	return err
}

func (p *python) search(_ context.Context, query string, limit int) ([]string, error) {
	return callPython[[]string](p, "search", query, limit)
}
