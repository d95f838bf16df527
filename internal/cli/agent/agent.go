// Package agent measures the machine that it runs on and keeps reporting it.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"time"

	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/mem"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

// firstSample is how long the first measurement of the CPU lasts.
const firstSample = 250 * time.Millisecond

// callTimeout bounds a call: a report that waits longer for its node is better measured again.
const callTimeout = client.ReportInterval + client.ReportInterval/2

// Agent describes what to report.
type Agent struct {
	// Fixed has the host's ID, and values that replace measured ones of the same name.
	Fixed client.HostReport
	// Custom, unless nil, gives further values for each report.
	Custom func() (client.HostReport, error)
	// Disk is a path on the file system to measure.
	Disk string
	Log  *slog.Logger

	meter meter
}

// Measure makes one report, of the machine as far as the process's control groups let it be used.
// Its CPU figure covers the time since the last. It returns when ctx ends, even if a file system hangs, and must not be called again then.
func (a *Agent) Measure(ctx context.Context) (client.HostReport, error) {
	return sleep.During(ctx, func() (client.HostReport, error) { return a.measure(ctx) })
}

func (a *Agent) measure(ctx context.Context) (client.HostReport, error) {
	report := client.HostReport{ID: a.Fixed.ID, Measured: time.Now()}
	percent, cores, err := measureProcessors(ctx)
	if err != nil {
		return report, err
	}
	memory, err := mem.VirtualMemoryWithContext(ctx)
	if err != nil {
		return report, fmt.Errorf("measure memory: %w", err)
	}
	space, err := disk.UsageWithContext(ctx, a.Disk)
	if err != nil {
		return report, fmt.Errorf("measure the disk at %s: %w", a.Disk, err)
	}
	limits := cgroups{os.DirFS("/")}
	percent, cores = a.meter.busy(limits.quotas(), report.Measured, percent, cores)
	free, total := limits.memory(float64(memory.Available), float64(memory.Total))
	report.Attrs = map[string]float64{
		"cpu": percent, "cores": cores, "ram_free": free, "ram_total": total,
		"disk_free": float64(space.Free), "disk_total": float64(space.Total),
	}
	report.Labels = map[string]string{"os": runtime.GOOS, "arch": runtime.GOARCH}
	overlay(&report, a.Fixed)
	if a.Custom != nil {
		custom, err := a.Custom()
		if err != nil {
			return report, err
		}
		overlay(&report, custom)
	}
	return report, nil
}

func overlay(report *client.HostReport, values client.HostReport) {
	maps.DeleteFunc(report.Labels, func(name string, _ string) bool { _, ok := values.Attrs[name]; return ok })
	maps.DeleteFunc(report.Attrs, func(name string, _ float64) bool { _, ok := values.Labels[name]; return ok })
	maps.Copy(report.Attrs, values.Attrs)
	maps.Copy(report.Labels, values.Labels)
	report.Percentages = append(report.Percentages, values.Percentages...)
	report.Sizes = append(report.Sizes, values.Sizes...)
}

// Run reports until ctx ends, and calls started after the first success. A report that the node
// finds invalid or forbidden before then is an error. Other failures are logged and outlasted: the
// host then drops out of search rather than show old values.
func (a *Agent) Run(ctx context.Context, node *client.Client, started func() error) error {
	timer := time.NewTimer(firstSample)
	defer timer.Stop()
	var failure error
	announced, awaited := false, false
	defer func() {
		// If this fails, the site is flagged until the host is back or an operator retires it.
		if awaited {
			_ = a.tell(context.WithoutCancel(ctx), node.Retire)
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			timer.Reset(client.ReportInterval)
		}
		var err error
		// No report is made before the node knows to miss it.
		if !announced {
			err = a.tell(ctx, node.Announce)
			awaited = awaited || err == nil || errors.Is(err, client.ErrUnknown)
		}
		if announced = err == nil; announced {
			err = a.report(ctx, node)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case started != nil && (errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied)):
			return err
		case err != nil && failure == nil:
			a.Log.Warn("reports are failing", "error", err)
		case err == nil && failure != nil:
			a.Log.Info("reports are arriving")
		}
		if failure = err; err == nil && started != nil {
			if err := started(); err != nil {
				return err
			}
			started = nil
		}
	}
}

func (a *Agent) tell(ctx context.Context, call func(context.Context, ...string) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx, a.Fixed.ID)
}

func (a *Agent) report(ctx context.Context, node *client.Client) error {
	report, err := a.Measure(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return node.Report(ctx, report)
}
