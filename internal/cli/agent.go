package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/cli/agent"
	"example.com/kestrel/internal/config/yamlfile"
)

func init() { commands = append(commands, agentCommand) }

func agentCommand() *cobra.Command {
	var (
		id, disk, file string
		labels         []string
	)
	command := clientCommand(&cobra.Command{
		Use:   "agent [NAME=VALUE...]",
		Short: "Report this machine to a site every second",
		Long: "Report this machine to the site of --addr every second, until stopped: cpu (per cent busy), cores,\n" +
			"ram_free, ram_total, disk_free, disk_total, and the labels os and arch. CPU and memory are those\n" +
			"that the agent's cgroup allows. Arguments add attributes and labels as in kestrel report. So does\n" +
			"--values, a YAML mapping that is read for every report. Further addresses stand in while the first is down.",
		Example: "  kestrel agent --addr edge-12:7400 gpus=2 rack=b4 --values /run/kestrel/values.yaml",
	}, func(ctx context.Context, c *connection, args []string) error {
		fixed, err := parseReport(id, args, labels)
		if err != nil {
			return err
		}
		spoolOutput(c.command)
		host := agent.Agent{Fixed: fixed, Disk: disk, Log: slog.New(slog.NewTextHandler(c.command.ErrOrStderr(), nil))}
		if file != "" {
			host.Custom = (&valuesFile{id: id, path: file}).read
		}
		if _, err := host.Measure(ctx); err != nil && !errors.Is(err, errUnsettled) {
			return unlessStopped(ctx, usagef("%w", err))
		}
		return host.Run(ctx, c.Client, func() error {
			return c.print(map[string]string{"event": "reporting", "id": id}, "reporting as %s", id)
		})
	})
	hostname, _ := os.Hostname()
	command.Flags().StringVar(&id, "id", hostname, "the host's name, unique in the fleet")
	command.Flags().StringVar(&disk, "disk", "/", "a `path` on the file system to measure")
	command.Flags().StringVar(&file, "values", "", "a YAML `file` of NAME: VALUE pairs that change; replace it by renaming")
	labelFlag(command, &labels)
	return command
}

func readValues(id, path string) (client.HostReport, error) {
	data, err := yamlfile.Read(path)
	if err != nil {
		return client.HostReport{}, err
	}
	var values map[string]yaml.Node
	if err := yamlfile.Decode(data, &values); err != nil {
		return client.HostReport{}, usagef("%s: %w", path, err)
	}
	var pairs, labels []string
	for name, node := range values {
		if node.Kind == yaml.AliasNode {
			node = *node.Alias
		}
		var text string
		if node.Decode(&text) != nil {
			return client.HostReport{}, usagef("%s: line %d: the value should be a number or text", path, node.Line)
		}
		// As everywhere in YAML, quotes make text of what looks like a number.
		if node.Style != 0 && node.ShortTag() == "!!str" {
			labels = append(labels, name+"="+text)
		} else {
			pairs = append(pairs, name+"="+text)
		}
	}
	return parseReport(id, pairs, labels)
}
